# `pl.duration` of a NaN or an infinity was refused

**Found by** an independent check (a model), before the release.

**How it showed.** `pl.duration(seconds=km / speed)` raised `PlanError` if a speed was 0. Polars and 0.5.0 give a null.

**Cause.** The check compares the total in floats with the unit's reach, and Polars takes a NaN for larger than any number.

**Fix.** Only a finite total can wrap round.

**Test.** `tests/data/test_arithmetic.py`, among the expressions that must give Polars' result.
