# A reopened file was not flushed for checkpoints

**Found by** an independent check of 0.8.0 (a model).

**How it showed.** The loop closed `current`, renamed it and opened a new one. A restart lost the lines of two saved steps.

**Cause.** The search for a descriptor's stream was remembered by number, path and flags, which all repeat. A binary file that the loop had opened was also not opened again, so its variable kept set-up's file.

**Fix.** Every checkpoint searches anew while a written file is open. Any plain file that the loop opened for writing is opened again.

**Test.** `test_a_file_that_is_opened_again_under_its_name_is_flushed` in `tests/training/test_whole_files.py`. The last test there tries seeded sequences of operations.
