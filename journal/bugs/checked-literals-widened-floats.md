# Arithmetic on a `when` turned Float32 into Float64

**Found by** an independent check of the changes to the planner and the readers (a model).

**How it showed.** `(2 * flag - 1) * slope`, with a flag from `when(...).then(1).otherwise(0)`, was Float64, and a filter after it
kept 30 rows for Polars' 40. Release 0.4.0 was right.

**Cause.** Polars leaves such a run untyped, like a literal, until it meets a column. The check cast it to Int32.

**Fix.** Polars is asked whether the run takes a Float32's type. If so, the run stays as it was written, behind a check of its
wide form. It is thus computed twice.

**Test.** `tests/data/test_arithmetic.py`: `test_arithmetic_on_chosen_literals_takes_the_other_operands_type`.
