# `overwrite=True` left Parquet files that readers take

**Found by** an independent check of the file connectors (a model).

**How it showed.** Over a table from Hive or Impala, with files such as `000000_0`, the write succeeded, and reading gave both nights' rows.

**Cause.** The writer went by the ending `.parquet`, and readers by any name that is no leftover.

**Fix.** The write is refused if a file that readers would take begins with `PAR1` and would stay. Deleting it would go beyond what `overwrite` has
promised.

**Test.** `tests/data/test_commits.py`: `test_overwrite_refuses_parquet_files_that_it_would_leave`.
