# `dl.train` refused a column that had only nulls in a block

**Found by** an independent check of the batch engine against Polars (a model).

**How it showed.** A function's column of floats raised `PlanError` in a run, if some block had no value in it.

**Cause.** That block's column has the type Null, and was stored as objects.

**Fix.** The block stream tells ranks the type that the column has in other blocks, and they fill in NaN. If it has seen none, it first makes 32 partitions from all over the dataset,
which the run needs anyway. [Learning the types beforehand](function-that-begins-with-nulls.md) had cost a whole pass for a column that is always null. No stored block changes.

A column with no value in those 32 and one later was still refused. The search now goes on in rounds until it finds a value or has seen all partitions.
If they do not all fit in the stores, each round's rows are deleted, so a column that is always null then costs a pass. Giving the first batches as objects
would have made their type depend on timing.

**Test.** `tests/data/test_one_value.py`: `test_a_run_takes_a_functions_column_that_has_only_nulls_in_a_block` and the test after it.
