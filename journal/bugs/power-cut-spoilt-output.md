# A power cut spoilt an ended job's output

**Found by** an independent check (a model).

**How it showed.** Once its node was back, `logs` gave NUL bytes in place of the last line, with no notice.

**Cause.** The log was never synced, and readers asked the controller only if the node had nothing.

**Fix.** A log is synced before its program's end is told. For an attempt that is over, readers take the controller's copy wherever that has the bytes. An attempt that the power cut itself ended can still lose what the controller had not got, usually its last second.

**Test.** The last two tests of `tests/node/test_program_log.py`.

**Open.** Output that is still in the pipe goes with the power, unless each `print` waits for the disk. Syncing each write would save the rest, but a busy disk would then hold the program up. It was not tried. `test_output_that_has_been_written_would_outlast_a_power_cut` is the expected failure.
