# A function got a large block in pieces

**Found by** an independent check of the batch engine against Polars (a model).

**How it showed.** `repartition(1).map_batches(fn)` on 5 million rows called `fn` twice, and `range(blocks=1)` five times.

**Cause.** Readers cut a partition at 32 or 8 MiB, whatever followed.

**Fix.** A partition that is one of the user's blocks is merged just before a function. Where it is stored on the way, a note
keeps its bounds. A block of over 128 MiB now raises `OutOfSpaceError`, also if an expression has widened it that far. The test of
widening expressions watched frames through such a function, and now puts another function first.

**Test.** `tests/data/test_one_value.py`: `test_a_function_gets_large_blocks_whole` and the two tests after it.
