# A key's side depended on its time unit

**Found by** an independent check of the batch engine against Polars (a model).

**How it showed.** Of 366 days, 66 were for training in a table of nanoseconds and held out in one of microseconds.

**Cause.** The draw hashes the stored ticks, and floats otherwise than integers.

**Fix.** A time is hashed as microseconds, and a float or decimal as an integer, wherever that loses nothing, also within lists and
structs. So integers, texts, dates, microseconds and fractions keep the sides of 0.4.0, and the others move, since no draw can both
keep each unit's sides and give all units the same. A program that has such keys and [loads a run of
0.4.0](sides-changed-since-0-4-0.md) is refused until it names a version. The record notes the new draw as a choice, so a run without
that choice keeps its blocks. A model in the user's own file is not noticed. The old bug was worse: it leaked in every pair of programs
with two units, for good, and this takes one upgrade step. Refusing two units within one program was tried, and missed two programs.

**Test.** `tests/data/test_old_sides.py`: `test_equal_keys_get_one_side_whatever_their_types` and the tests around it.
