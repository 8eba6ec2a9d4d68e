# A rolling correlation took twelve times the memory bound

**Found by** an independent check of 0.8.0 (a model).

**How it showed.** `rolling(period="12h").agg(pl.corr(...))` over 4 MB of rows took 2,516 MB.

**Cause.** For all but plain aggregates, Polars copies each window, and it got a whole partition at once.

**Fix.** Polars only finds the windows' bounds. Their rows are then copied and aggregated about a block at a time, which took 80
MB. Slices of the partition would have computed their neighbours' windows too, at a cost of the window's length squared.

The first fix also evaluated an empty window that the rows lacked, on which `get(0)` fails.

**Test.** `test_a_rolling_correlation_keeps_to_the_bound` in `tests/data/engine/test_node_memory.py`, and
`test_windows_that_polars_would_copy_are_taken_a_few_at_a_time` in `tests/data/test_windows.py`.
