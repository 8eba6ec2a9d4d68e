# A window or total of a long expression was refused

**Found by** an independent check of the arithmetic (a model).

**How it showed.** `sum(columns).mean()` raised `PlanError` from about 60 columns.

**Cause.** Windows are taken apart as JSON, which Polars reads to a depth of 128.

**Fix.** The operands and keys of such an expression become hidden columns first, so that the planner sees short calls. Reading deep trees in the planner would have
changed how saved runs' aggregates are split. Only expressions that were refused take the new way.

**Test.** `tests/data/test_arithmetic.py`: `test_a_total_or_window_of_a_hundred_terms_is_as_in_polars`.
