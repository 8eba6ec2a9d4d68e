# An overtaken reader got neither the old rows nor the new

**Found by** an independent check of 0.8.0 (a model).

**How it showed.** In a table that pandas wrote, one commit moved a row from day 2 to day 3 while a reader was listing. The answer
lacked the row.

**Cause.** Only slips and Drumline's own files made a reader list again.

**Fix.** A reader of a partitioned table lists its markers and receipts once more at the end. If a commit has begun meanwhile, the
other writers' files must be the same in two looks. That costs two requests on S3.

**Test.** `test_a_reader_that_a_commit_overtakes_gets_its_rows` in `tests/data/test_others_tables.py`.
