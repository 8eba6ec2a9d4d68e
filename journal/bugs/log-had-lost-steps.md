# A log that was read back had the lines of lost steps

**Found by** an independent check of the limits that the manual listed (a model).

**How it showed.** A loop that added up its own log counted 2,800 of 2,000 rows after a restart.

**Cause.** Files that the loop appends to were not checked.

**Fix.** A checkpoint holds each one's size. If that differs at a restart, reading the file stops the run by name, also after
later restarts. Cutting the file back at the restart was rejected, since other ranks and programs may append to it too. A log that was first
written after the checkpoint is not noticed. It costs one `stat` for each log and snapshot.
Only reads inside the loop are stopped. Stopping those below it was tried and undone: a fully trained run that only plotted its
log failed after one restart, with no final checkpoint. Instead rank 0 waits until the repeated steps have
appended as many bytes as the lost ones did. If they are the same bytes, it cuts the second copy off, which loses nothing. It holds a
lease on the file meanwhile, so nobody else has it open or can append. Lines with a time differ, and a file system may give no
leases: a total that is added up below the loop is then still wrong, and a notice says so. No safe cut exists for those, since
a lost process leaves no record of which bytes it wrote.

**Test.** `tests/training/test_own_files.py`, with equal lines and with lines that differ. Its earlier test that such a log may be read back stated the bug, and no longer
reads it.
