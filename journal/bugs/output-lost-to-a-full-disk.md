# A full disk dropped a program's output without a word

**Found by** a later independent check of the core under link and disk faults (a model).

**How it showed.** After 3 s of a full disk, 37 of 100 lines were missing, and two were spliced.

**Cause.** What could not be written was dropped.

**Fix.** Up to 4 MiB waits for the disk, and a line says how much more is missing. If the disk is still full when the
program ends, only the node's log can say so.

**Test.** `tests/node/test_program_log.py`: `test_output_that_a_full_disk_refuses_is_written_later_or_counted`.
