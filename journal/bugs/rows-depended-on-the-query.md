# A dataset's rows depended on the rest of its query

**Found by** an independent check of the batch engine against Polars (a model).

**How it showed.** A second `random_split` in one query put 122,572 held-out rows into training. `u.join(u.sample(2000),
how="anti")` left 18,302 of 20,000 rows where `u` kept first rows after a shuffle. Eight rounds of `limit` in a loop read the
input 128 times.

**Cause.** The order out of a hash shuffle depends on the columns read and on who else uses a node. Only draws, limits, samples
and row numbers were shielded, by one copy of their input that they all shared, and that was copied again for each of them.

**Fix.** Every node that goes by such an order is planned as if collected alone, once, behind a fence: see [one
value](../one-value.md). Later filters and selections no longer reach past it, and its input is computed again for other uses.

**Test.** `tests/data/test_one_value.py`: `test_rows_that_go_by_a_shuffles_order_are_the_same_in_every_query`,
`test_a_second_split_moves_no_row_across_the_first` and `test_limits_in_a_loop_do_not_double_the_work`.
