# hive_schema refused a column that the files hold

**Found by** an independent check of the changes to the planner and the readers (a model).

**How it showed.** `hive_schema={"day": pl.Date}` raised `InputError` for files that hold `day` as a Datetime. Release 0.4.0 read
them.

**Cause.** The option was applied to every key that a file held or noted, though only noted keys needed it.

**Fix.** It applies to keys that a footer notes, and to those that only folders name. It reads the sampled footers again, if it
names such a key.

**Test.** `tests/data/test_silent_changes.py`: `test_hive_schema_leaves_a_stored_column_alone`.
