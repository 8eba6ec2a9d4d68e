# A division of decimals was moved past its guard

**Found by** an independent check of the batch engine against Polars (a model).

**How it showed.** `filter(units != 0).filter(price / units > 1)` raised "division by zero".

**Cause.** Any arithmetic counted as unable to fail, and Polars merged neighbouring filters.

**Fix.** Arithmetic moves only if its columns' types are known and are neither decimals nor nested. Fused steps run without
Polars' predicate pushdown, which also replaces the barrier before a split by key.

**Test.** `tests/data/test_one_value.py`: `test_a_division_of_decimals_stays_behind_its_guard`.
