# Replacing a run moved a table's file away

**Found by** an independent check (a model), twice.

**How it showed.** A gang had appended to a table. Its successor left 1 of 101 rows, in one form with exit code 0.

**Cause.** The commit's renames made the parts files that the run had created, and such files are set aside.

**Fix.** A part is never moved. The successor is refused when it opens one, which fails the requeue of an unnamed run that keeps a history. Keeping its forerunner's equal appends was built (fac1cecc) and undone: an independent check showed that the successor then learned from those rows, and that rows of dropped epochs stayed. Leaving parts out of the watch altogether was rejected, since another library could then read the replaced run's rows.

**Test.** `tests/training/test_programs_own_files.py`.
