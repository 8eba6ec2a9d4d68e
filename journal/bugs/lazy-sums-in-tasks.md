# A task's lazy sum of floats had other bits each time

**Found by** a check of the limits that the manual and the journal listed (a model).

**How it showed.** 200 calls of one `group_by(...).agg(x.sum()).collect()` gave 200 results.

**Cause.** Polars' streaming engine evicts groups from a table with a randomly seeded hash. Polars also reads row groups in any order for a query that seems not to depend on it.

**Fix.** Workers get an engine of their own. It keeps the rows' order, and collects in memory if the query has groups, gives floats, and scans at most 2 million rows. A file counts once, and 100 bytes of local JSON lines count as a row: an independent check (a model) found that those, and a file that was used twice, still streamed. An engine that the user names still counts.

| Tried, on one thread | Result |
|---|---|
| The in-memory engine for everything | `collect_batches` of 40 million rows peaked at 703 MB in place of 123. A sum over a scan still gave 2 results in 3 calls |
| A table of 1 or 2 groups (`POLARS_HOT_TABLE_SIZE`) | No more memory, and a small frame repeated. A scan gave up to 3 results in 3 calls |
| A table of 2 or of 4 million groups, with the rows in order | 3 results in 3 calls, for 50 groups |
| A table that is held at 4 million groups (`POLARS_MIN_HOT_TABLE_SIZE` and its maximum too) | 80 MB more for each worker. Up to 5,000 groups repeated in 4 calls, and 300,000 gave 4 results, so it only makes evictions rarer |
| `pl.set_random_seed`, one partition of groups, or `POLARS_FORCE_SORTED_GROUP_BY` | 4 results in 4 calls, for 50 groups |
| In memory whatever the input's size | A sum by group of those 40 million rows peaked at 2,370 MB in place of 124. An independent check (a model) had a sound task killed by it |

So a sum over larger files, or over a source of unknown size, is still open, as an expected failure. Sinks, `collect_batches` and `collect_async` also stream.

**Test.** `tests/runtime/test_polars_engine.py`.
