# pandas cannot read a table with a null partition key

**Found by** a check of the limits that the manual and the journal listed (a model).

**How it showed.** `pd.read_parquet` raised an error of PyArrow's on a folder that `write_parquet(partition_by=)` had written.

**Cause.** PyArrow reads the key as a dictionary, takes the standard name `__HIVE_DEFAULT_PARTITION__` for a null, and cannot
unify dictionaries with nulls for pandas. It fails on its own tables too.

**Fix.** None is possible in the writer. Under any other name, other readers would silently get a text in place of the null.

**Test.** None: the fault is PyArrow's, and [the manual](../../docs/internals/reading.md#written-files) names it.
