# A restarted gang applied a join with rows from memory twice

**Found by** an independent check of the writes that start again (a model).

**How it showed.** In each epoch a rank halved a table's weights in place, by a join with a small frame. After a member's loss they were halved once too often, with exit code 0.

**Cause.** A repeated write with rows from memory was always made again, since it might replace its epoch's rows.

**Fix.** It is passed over if the table is just as a lost run of the same step left it, by the same plan, rows and other files. The table is then right whatever the write does. Going by the files' names alone failed, since Polars can rewrite a file under its name. So each such write costs one more listing and one more call to the program.

**Still open.** If several lost steps wrote to the table, they are all made again. Passing over the first would show the later steps' rows to a loop that sets a column and reads it back, which is right today, and refusing would stop it.
Nothing in a plan says whether it undoes the later steps: `coalesce(new, old)` does, and `old * new` does not.

**Test.** `test_a_rewrite_that_joins_rows_from_memory_is_made_once` in `tests/data/engine/test_rewrites_in_a_gang.py`, whose last case is an expected failure.
