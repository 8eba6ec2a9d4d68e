# A retry passed over a write of which some files had gone

**Found by** an independent check of the file connectors (a model).

**How it showed.** An operator removed one partition before a retry. The job exited with 0, with 200 rows of 300.

**Cause.** One file with the write's tag was taken as proof of all.

**Fix.** Names hold the number of files, and all must be there. Files from before 0.5.0 have no number, and are judged as they were.

**Test.** `tests/data/engine/test_replaced_writers.py`: `test_a_retry_writes_again_if_some_files_have_gone`.
