# `name.keep()` within a struct failed

**Found by** an independent check of the changes to the planner and the readers (a model).

**How it showed.** `pl.struct((2 * a).name.keep(), "id")` raised Polars' `ComputeError`. Release 0.4.0 ran it.

**Cause.** The check of arithmetic asked Polars for the expression's name, which it does not give for that form.

**Fix.** It asks once the kept names are written out.

**Test.** `tests/data/test_arithmetic.py`: `test_a_checked_field_keeps_its_name`.
