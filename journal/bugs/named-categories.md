# Named categories were not known as categories

**Found by** an independent check of the batch engine against Polars (a model).

**How it showed.** A column of `pl.Categorical(pl.Categories("city"))` crashed any shuffle or `collect`, and its codes were not
refused.

**Cause.** Such a type does not equal `pl.Categorical`, and seven places compared with that.

**Fix.** They go by the base type. It costs nothing.

**Test.** `tests/data/test_one_value.py`: `test_named_categories_are_categories`.
