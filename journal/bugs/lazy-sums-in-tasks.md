# A task's lazy sum of floats had other bits each time

**Found by** a check of the limits that the manual and the journal listed (a model).

**How it showed.** 200 calls of one `group_by(...).agg(x.sum()).collect()` gave 200 results.

**Cause.** Polars' streaming engine evicts groups from a table with a randomly seeded hash. Polars also reads row groups in any order for a query that seems not to depend on it.

**Fix.** Workers get an engine of their own. It keeps the rows' order, and runs a query in memory if its plan has an aggregation. A sink or `collect_batches` collects that first. Up to 0.7.0 this held only for `collect`, for a result with floats, and up to an estimated 2 million rows, which left the bug open for all else. An engine that the user names still counts.

| Tried, on one thread | Result |
|---|---|
| The in-memory engine for everything | `collect_batches` of 40 million rows peaked at 703 MB in place of 123. A sum over a scan still gave 2 results in 3 calls |
| A table of 1 or 2 groups (`POLARS_HOT_TABLE_SIZE`) | No more memory, and a small frame repeated. A scan gave up to 3 results in 3 calls |
| A table of 2 or of 4 million groups, with the rows in order | 3 results in 3 calls, for 50 groups |
| A table that is held at 4 million groups (`POLARS_MIN_HOT_TABLE_SIZE` and its maximum too) | 80 MB more for each worker. Up to 5,000 groups repeated in 4 calls, and 300,000 gave 4 results, so it only makes evictions rarer |
| `pl.set_random_seed`, one partition of groups, or `POLARS_FORCE_SORTED_GROUP_BY` | 4 results in 4 calls, for 50 groups |
| In memory whatever the input's size | A sum by group of those 40 million rows peaked at 2,370 MB in place of 124. An independent check (a model) had a sound task killed by it |

So the right bits cost memory: a task that runs out of it fails loudly, where the estimate gave other bits silently. A sink with `lazy=True` hides its input from the engine, and gave 4 results in 4 calls in memory too, so it is refused.

**Test.** `tests/runtime/test_polars_engine.py`.
