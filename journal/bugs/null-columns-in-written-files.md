# A function's files had a column of the type Null

**Found by** a review of the fix for [columns that begin with nulls](function-that-begins-with-nulls.md) (a model).

**How it showed.** After a `map_batches` without `schema=`, some files of one table had a text column and others a Null one, which
other readers may refuse.

**Cause.** Each frame was written with its own types.

**Fix.** Once all files are staged, those whose types are not the table's are read and written again, before the commit. That
costs nothing otherwise, and does not call the function again, as learning the types first would.

**Test.** `tests/data/test_one_value.py`: `test_a_functions_files_have_one_schema`.
