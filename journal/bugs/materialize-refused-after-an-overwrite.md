# `materialize()` was refused after another job's overwrite

**Found by** an independent check (a model) of [an earlier fix](restart-went-on-with-what-was-left.md).

**How it showed.** A program only read a table. Another job overwrote it, the program was restarted, and it ended with "Put it back".

**Cause.** Each write has new file names, so the replaced files looked deleted.

**Fix.** A write whose files in a folder were all read is noted by its tag. It counts as there while those files are, or while its receipt lies beside a later one. Looking only in the files' own folders missed partitioned tables, whose receipts lie above them.

**Cost.** A program that deletes a table's files but leaves its hidden receipts is not refused if another job fills that folder again before the restart. Both leave the same files.

**Test.** `test_a_table_that_another_job_has_overwritten_is_materialized_again`. The cost is an expected failure of `test_one_that_the_program_has_deleted_is_not`.
