# An as-of join rounded its `by` keys

**Found by** an independent check of the batch engine against Polars (a model).

**How it showed.** A key in nanoseconds matched the millisecond before it.

**Cause.** The left keys were cast to the right ones' type.

**Fix.** A key that the cast changes matches nothing.

**Test.** `tests/data/test_one_value.py`: `test_an_asof_join_does_not_round_its_keys`.
