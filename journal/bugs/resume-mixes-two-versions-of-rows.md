# A resume mixed two versions of its rows

**Found by** an independent check of the limits that the manual listed (a model).

**How it showed.** A package was upgraded, or files were swapped for ones of equal size and time, between an
interruption and a resume. The model had rows of both versions.

**Cause.** Blocks that a run has consumed are not made again, so their digests were never compared.

**Fix.** A run records a digest of its files' inodes, and for functions of the installed versions and the user's
modules. If that differs in a resume or a retry, the saved blocks are made again and compared, which reads that input
once more. Runs of 0.4.0 and earlier have no such digest. They were at first let through, and now always have their rows compared.

**Test.** `test_a_change_to_rows_that_were_consumed_is_refused` in `tests/training/test_resumed_rows.py`.
