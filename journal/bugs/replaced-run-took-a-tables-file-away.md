# Replacing a run moved a table's file away

**Found by** an independent check (a model), twice.

**How it showed.** A gang had appended to a table. Its successor left 1 of 101 rows, in one form with exit code 0.

**Cause.** The commit's renames made the parts files that the run had created, and such files are set aside.

**Fix.** A part is never moved. If the run had appended with Drumline, its successor's appends are compared with those of the same steps: equal ones are kept, and others refused. Otherwise the successor is refused when it opens a part. Refusing in every case was built first, and failed each requeue of an unnamed run that keeps a history. Leaving parts out of the watch altogether was rejected, since another library could then read the replaced run's rows.

**Test.** `tests/training/test_programs_own_files.py`.
