# A task's run was trained again on rows that were appended below it

**Found by** an independent check (a model). Release 0.6.0 has it too.

**How it showed.** A task trained on a table, and the program appended to it. After a restart the name gave a model of both, with exit code 0.

**Cause.** Only the program's own runs were checked for input from a write further down.

**Fix.** A worker's run is checked too, so the job is [refused](restart-refused-after-training-and-appending.md) when it comes to that write.

**Test.** `test_rows_from_further_down_are_refused`.
