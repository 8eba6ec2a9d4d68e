# A log that was read back had the lines of lost steps

**Found by** an independent check of the limits that the manual listed (a model).

**How it showed.** A loop that added up its own log counted 2,800 of 2,000 rows after a restart.

**Cause.** Files that the loop appends to were not checked.

**Fix.** At first a checkpoint held only a log's size, and a read below the loop got a notice. Now [the log is put right](../own-logs.md) before it is read.

**Test.** `tests/training/test_own_files.py`.
