# A retry missed a file that a task or `pl.sql` had read

**Found by** reading what the watch on files covers (a model).

**How it showed.** A training function got its rate from a task, which read a file or an `--env` value, or from `pl.sql`. After an edit, the retry kept the old model.

**Cause.** Only members and the executors of queries were watched, and Polars opens the files of an SQL query itself.

**Fix.** Each call that a member makes, and each that stems from it, tells its worker to report files for that run. Files that such a task or the loop writes are no input. The first version missed the loop's native writes, and sent an unedited retry to step 0. The paths in `read_csv('...')` and the like are taken from the query's text. A task's child processes do not mark the run as unseen, since repeating it could start from what they wrote. What a pooled worker had cached from the program's own tasks is not seen. Each new path costs a task one message.

**Test.** `test_a_file_that_a_task_or_a_query_in_sql_read_counts` and the next, in `tests/training/test_unseen_reads.py`.
