# A training function that read `pl.col` through a variable failed

**Found by** an independent check (a model), before the release.

**How it showed.** With `c = pl.col` or `from polars import col` among its globals, `fn` failed at the loop's start with "the truth value of an Expr is ambiguous".

**Cause.** The record of set-up asks each callable for its `__qualname__`, and `pl.col` answers any attribute with a column.

**Fix.** Only a text counts as a name.

**Test.** `tests/training/test_named_edits.py`: `test_a_function_may_read_an_object_that_answers_to_every_attribute`.
