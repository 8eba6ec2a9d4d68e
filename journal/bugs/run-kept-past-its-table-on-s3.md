# A run was kept although the job had rewritten its table on S3

**Found by** an independent check of recorded histories (a model).

**How it showed.** A training function read a table on S3 that the program had written. After a restart the table had more rows, and `train` gave the first result.

**Cause.** The watch of what a run uses sees only local files.

**Fix.** The program notes each table on S3 that a rank reads with Drumline. The run counts as changed if the program has come to a write of that table which is newer than the run. It costs one note for each run and table. Reads by other libraries or by a rank's tasks stay unseen, as do other programs' writes.

**Test.** `test_a_run_follows_the_jobs_table_on_s3_that_it_read`.
