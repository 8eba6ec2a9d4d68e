# A random function in an expression had two values in one query

**Found by** an independent check (a model), and by trying the other places that compute an expression twice.

**How it showed.** Rows with an id from `map_elements` did not match their own first rows. A random filter on Parquet gave row numbers with gaps.
The ranks of 2,000 draws from three values had 1,777 different values.

**Cause.** Only `map_batches` counted as a function. So each step that is [planned alone](../one-value.md) had a copy of the expression, a scan was read twice
with its filter, and a window computed its keys and operands wherever it needed them.

**Fix.** From version 6 of the record, any node that calls Python is [treated as `map_batches` is](function-had-two-values.md). A step that does nothing follows it whether its
rows are stored or not, so that a later join samples and filters both alike. Such a scan is read once, and a window's calls become columns before it. That is done when the plan is
lowered: doing it where windows are built would be shorter, but would change saved runs' fingerprints. Fencing only a function that has two uses was rejected, since a deterministic
dataset's first rows would then depend on the query. The cost is that columns and filters no longer move past such an expression, if a step that goes by order follows a shuffle.

**Still open.** A filter on partition keys alone is tried for each folder, and then for its rows. Leaving functions out of that would make a deterministic one read every folder of a table.

**Test.** `tests/data/test_one_value.py`: `test_a_function_in_an_expression_has_one_value`, and the four after it.
