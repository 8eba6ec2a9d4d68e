# Sums of floats over few groups had other bits in each run

**Found by** replaying a stored record of version 6, whose `group_by` had 50 keys.

**How it showed.** Four runs of one `group_by(...).agg(x.sum())` gave four results, in 0.5.0 too. After a loss, the block that was made again differed, which ends the job with `DataLostError`.

**Cause.** Polars' in-memory engine hands a `group_by` with over 1,000 rows and few keys to its streaming engine. That evicts groups from a table with a randomly seeded hash, and adds their parts later.
Twenty calls on one frame gave 2 results with 3 groups, 18 with 50, and 1 with 900. Our own sums hid it for Float64 in frames of 8,192 rows or more without nulls.

**Fix.** Workers have `POLARS_NO_PARTITION`, which covers users' functions too. On one thread it was no slower. The bits differ from the streaming engine's usual ones,
so executors unset it for the queries of earlier releases, which with two or three groups nearly always repeat.

A function's `lazy()...collect()` streams by default, and had the same fault. Executors now prefer the in-memory engine. The nightly job's `segments` also takes 11 to 13 ms for 100,000 rows with it, against 15 to 17.

**Test.** `tests/formats/test_large_record.py`.
