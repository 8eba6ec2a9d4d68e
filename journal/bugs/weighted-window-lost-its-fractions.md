# A weighted rolling sum lost its fractions

**Found by** an independent check of 0.8.0 (a model).

**How it showed.** `rolling_sum(3, weights=...)` of integers gave 1.3 on 1,000 rows, and 1 on a million.

**Cause.** Polars' schema says Int64 while its values are floats, and our casts believed the schema.

**Fix.** The operand becomes a float when the call is planned, so the schema is true. Plans on floats are unchanged.

**Test.** `test_a_weighted_window_keeps_its_fractions` in `tests/data/test_windows.py`.
