# `unique().first()` of a whole dataset differed between runs

**Found by** an independent check of the batch engine against Polars (a model).

**How it showed.** Ten runs gave ten answers, for texts.

**Cause.** Outside `group_by`, Polars' `unique` has a random order.

**Fix.** Whole-dataset aggregates ask for the order of appearance.

**Test.** `tests/data/test_one_value.py`: `test_distinct_texts_come_in_one_order`.
