# A night without rows broke a partitioned table for other libraries

**Found by** an independent check of whole programs (a model).

**How it showed.** After an empty write to `scores/day=2` with `partition_by="city"`, Polars failed on `scores`, and DuckDB left out every key.

**Cause.** The file that keeps the columns lay in no `city=` folder.

**Fix.** In a folder that is itself a partition, it goes in `city=0`, or whatever the key's zero is. The folder for nulls was tried first, and failed pandas.

**Test.** `test_a_partitioned_night_without_rows_leaves_the_table_readable`.
