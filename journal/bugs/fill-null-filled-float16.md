# fill_null filled columns that Polars leaves

**Found by** an independent check of the batch engine against Polars (a model).

**How it showed.** `fill_null(0)` filled Float16 and UInt128 columns.

**Cause.** It selected all numeric columns, and Polars' own list lacks those two types.

**Fix.** None stands. Leaving the two types out was built, and undone: a program of 0.4.0 that filled Float16 features then trained on
NaNs without a word, and its saved runs could not resume, since the selector is in their fingerprints. Both are worse than a filled
column. No default can be like Polars and like 0.4.0.

**Test.** `tests/data/test_one_value.py`: `test_fill_null_leaves_no_null_in_half_floats_as_in_0_4`.
