# Each stored call had its own list of files

**Found by** an independent check (a model) of the limits of size.

**How it showed.** A sweep of 30 rates over 152,000 files made a job's log of 277 MB, and its step took 250 MB of memory for each call. Beside it, a program with 9,500 files failed before its first line, since their digests did not fit one record.

**Cause.** A call was one pickle, with its own copy of each list, and a second copy in the record of materialized rows. An entry's fields had to fit one record.

**Fix.** A list of files, or a query's record, of over 16 KiB is an entry of its own, which calls and results name by its digest. Calls that list the same files share one list in memory. Fields that are too large go into a body.

**Test.** `tests/steps/test_bulk.py`.
