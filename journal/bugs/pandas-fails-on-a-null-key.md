# pandas fails on a table with a null partition key

**Found by** a check of the limits that the manual and the journal listed (a model).

**How it showed.** "Cannot yet unify dictionaries with nulls".

**Cause.** PyArrow's default reads keys as dictionaries, and fails on the folder that Hive, Spark and Polars use for nulls.

**Fix.** None is ours to make. Under any other name, every other library would read the null as a text.

**Test.** `test_pandas_reads_a_table_with_a_null_partition_key`, an expected failure.
