# A Python function in a condition got nulls

**Found by** an independent check of the changes to the planner and the readers (a model).

**How it showed.** `condition & pl.struct(z=n + 1).map_elements(f)` gave `f` a null wherever the condition was false, and it
raised. Release 0.4.0 ran it.

**Cause.** A check leaves out the rows whose result is not used, by making them null.

**Fix.** Beneath a Python function, those rows get the unchecked value.

**Test.** `tests/data/test_arithmetic.py`: `test_a_python_function_gets_the_rows_that_a_condition_leaves_out`.
