# A side file in the output folder failed the write

**Found by** an independent check of the new commit (a model).

**How it showed.** The program wrote `rejects.txt` there during the write, which then blamed another program. No release had this bug.

**Cause.** Any new name that readers would take counted as a change of the table.

**Fix.** Only Parquet files do.

**Test.** `tests/data/test_commits.py`: `test_a_side_file_that_comes_during_the_write_does_no_harm`.
