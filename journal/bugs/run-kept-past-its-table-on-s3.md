# A run was kept although the job had rewritten its table on S3

**Found by** an independent check of recorded histories (a model).

**How it showed.** A training function read a table on S3 that the program had written. After a restart the table had more rows, and `train` gave the first result.

**Cause.** The watch of what a run uses sees only local files.

**Fix.** The program notes each table on S3 that a rank reads with Drumline. The run counts as changed if the program has come to a write of that table which is newer than the run. It costs one note for each run and table. Reads by other libraries or by a rank's tasks stay unseen, as do other programs' writes.

A second check showed that a run was still kept if it had written another partition of that table, since all of a table that it wrote to was exempt. Now only the folders that it wrote are. That alone refused a run which rewrites its own partition whenever a sibling had grown. So the note names the deepest folder that has all that a query read or that its path would match, and for a run that writes to the table, only writes that overlap it count.

**Test.** `test_a_run_follows_the_jobs_table_on_s3_that_it_read`, and the tests below it.
