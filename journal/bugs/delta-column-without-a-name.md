# A Delta column without a name became null

**Found by** an independent check of 0.8.0 (a model).

**How it showed.** pandas' index, read from CSV and written with `write_delta`, had only nulls.

**Cause.** A Polars frame that is made from a list or an Arrow table renames such a column, so the file and the log disagreed.

**Fix.** Frames are made from dicts, there and in four operators that had the same mistake.

**Test.** `test_a_column_without_a_name_keeps_its_values` in `tests/data/lake/test_writing.py`.
