# An old answer or write stood for input that had grown

**Found by** an independent check (a model). Release 0.6.0 has it too.

**How it showed.** A program joined its inbox with a table, appended the rows that were new, and deleted the inbox last. A file came, and the restart deleted it unread, with exit code 0. So did one that staged the inbox first.

**Cause.** After a restart, a query or a write whose table had since been replaced was kept whatever its other input was. Only a write's own files were compared, and not those behind a staged table.

**Fix.** Both are refused if this attempt has brought other files to them, directly or through its own writes. A query's files count by their paths and sizes. Comparing times refused every program that downloads today's file again, and paths alone let a file that had grown in place be deleted unread. So a joined file that the program saves below the append, with another size, is refused too. Files that it has all fetched itself pass too. It costs a refusal for a query that only prints such a join, or stands above an unfinished run, or whose consumed input is partly deleted.

**Still open.** Input that another job has added with `write_parquet` passes, as a later check found, and there was no time to tell it from that job's append to the table itself. A query's files that the program fetches anew may have grown too. And a retry keeps an answer although a file or a ref of its function has changed, since an answer has no record of what its functions used. There was no time to add one.

**Test.** `test_an_old_merge_does_not_stand_for_input_that_has_grown` and the one below it. `test_nor_for_a_partition_that_another_job_has_added`, `test_a_count_of_the_table_and_its_grown_input_may_be_printed` and `test_a_retry_keeps_no_answer_past_an_edit_of_its_functions_file` are expected to fail.
