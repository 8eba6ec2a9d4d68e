# fill_null filled columns that Polars leaves

**Found by** an independent check of the batch engine against Polars (a model).

**How it showed.** `fill_null(0)` filled Float16 and UInt128 columns.

**Cause.** It selected all numeric columns, and Polars' own list lacks those two types.

**Fix.** They are left out if the schema has one. The selector is part of saved fingerprints, so it stays as it was otherwise, and
after a function without `schema=` they are still filled.

**Test.** `tests/data/test_one_value.py`: `test_fill_null_fills_the_columns_that_polars_does`.
