# Keeping the sides of a random split disjoint

**Problem.** Each side of `random_split` is a query of its own, and a row's side is drawn from the seed and the
row's place. Polars' `group_by` and `unique` order their rows differently in each process. So with one of those
inside a `map_batches`, the training and validation sides overlap, with no fault and no error. The block digests
do not help, because they compare attempts within one query. This was found by reading the code.

| Option | Verdict |
|---|---|
| Draw from a hash of the row | Equal rows all land on one side, and a float that rounds differently moves its row |
| Store the input once, for all sides | Nothing could stream, and the split would hold the whole dataset for as long as it lives. Left to the user: `materialize()` |
| **Note each partition's order, and compare between queries** | Costs a hash of the rows, and only if a function comes before the split |

Only the last was built (`data/planner/random_split.py`). Float and nested columns are left out of the digest unless there
are no others, so that added noise, which moves no row, is not refused.

**Not covered.** The notes live in the driver, so sides made by different programs are not compared. Nor are
sides between whose queries the input files changed.
