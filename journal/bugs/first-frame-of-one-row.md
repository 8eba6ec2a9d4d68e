# A function's first frame had one row

**Found by** an independent check (a model), before any release had it.

To bound what an expanding function returns, each partition's first frame was cut to one row. The manual of 0.7.0 says that blocks start at 8 KiB, so programs count on getting a small table in one call.
The shares of 3, 1, 2 and 6 in their sum became 1, 0.11, 0.22 and 0.67. In a large table, `std()` gave a null for each partition's first row. Neither raised an error.

Keeping only small tables whole would leave the nulls. A trial call on one row would let a guess about its result cut the frames. So frames start at 8 KiB again, and [the memory bug](node-passes-its-memory-bound.md) is open.

**Test.** `test_a_functions_first_block_has_8_kib_so_a_small_table_comes_in_one` in `tests/data/test_one_value.py`.
