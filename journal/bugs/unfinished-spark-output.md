# Unfinished Spark output was read as whole

`_temporary` was passed over like any leftover, though a file there that is newer than `_SUCCESS` shows that tasks are missing. Such a folder is now refused. `tests/data/test_whole_tables.py` has the test.
