# A finished run on staged rows was trained again

**Found by** an independent check of the limits that the manual listed (a model).

**How it showed.** A program staged its rows in a temporary folder. Each restart or retry trained its finished run again.

**Cause.** A dataset counted by its path, and the path was new in each attempt.

**Fix.** A run also notes a digest in which local files under a fresh name count by their bytes. A finished run with the same one is kept. It is a second digest, since a name that `once` has kept is no longer fresh, and an unfinished run needs its own files. It costs one read of the staged files, and is left out above 4 GiB.

**Test.** `tests/training/test_staged_rows.py`.
