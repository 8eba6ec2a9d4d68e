# `materialize()` got the rows of a write further down

**Found by** an independent check (a model). Release 0.6.0 has it too.

**How it showed.** A program held a table's old rows, replaced the table and archived them. After a restart the archive had the new rows, with exit code 0.

**Cause.** Queries and runs were checked when they read. By the time that held rows were used, the program had passed the write.

**Fix.** Held rows remember which writes were ahead when they were made, and a query, a write or a run that really uses them is checked as if it read then. Refusing at `materialize()` would stop the common program that holds rows only to write them over their own table. The old rows are gone either way.

**Cost.** A merge with `unique()` would give the same rows twice, and their use below the write is refused too. Reading the table again there goes on.

**Test.** `test_rows_from_further_down_are_refused` and `test_a_sound_night_goes_on`. `test_merged_rows_may_be_used_after_they_have_replaced_their_table` is expected to fail.
