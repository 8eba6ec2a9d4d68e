# A folder overruled a file that held its key

**Found by** an independent check (a model), before any release had it.

In a table with `day=` folders, one file that was not sampled also held a column `day`, with other values. `group_by("day").len()` counted its rows for the folder's day, where 0.7.0 refused the file.

A query that names its columns ignores a file's further ones. The names that it compared were only those that it takes from files, so `day` passed for unused.
Now a file may differ in no column that the query uses, wherever that comes from.

**Test.** `test_a_used_key_of_the_folders_must_not_be_in_a_file_too` in `tests/data/test_unused_columns.py`.

