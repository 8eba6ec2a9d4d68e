# A function got a large block in pieces

**Found by** an independent check of the batch engine against Polars (a model).

**How it showed.** `repartition(1).map_batches(fn)` on 5 million rows called `fn` twice, and `range(blocks=1)` five times.

**Cause.** Readers cut a partition at 32 or 8 MiB, whatever followed.

**Fix.** A partition that is one of the user's blocks is merged just before a function. Where it is stored on the way, a note
keeps its bounds. A first fix refused blocks of over 128 MiB, which stopped `repartition(64)` on 10 GB. The user chose the size,
so the limit is now an eighth of the machine's memory, and such a block passes its slot's share. A block that expressions make
eight times as large, and over 128 MiB, still comes in parts, as the manual of 0.4.0 said.

**Test.** `tests/data/test_one_value.py`: `test_a_function_gets_large_blocks_whole` and the three tests after it.
