# A hidden file broke DuckDB's `t/*/*`

**Found by** an independent check of the fix for lost partitions (a model).

**How it showed.** DuckDB called a partition's slip too small to be a Parquet file. Tables of 0.6.0 had none.

**Cause.** Its globs match hidden files.

**Fix.** [Slips](../slips.md) no longer lie beside the rows.

**Test.** `tests/data/test_whole_tables.py`: `test_a_partitions_folder_has_only_its_rows`.
