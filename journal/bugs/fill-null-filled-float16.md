# fill_null filled columns that Polars leaves

**Found by** an independent check of the batch engine against Polars (a model).

**How it showed.** `fill_null(0)` filled Float16 and UInt128 columns.

**Cause.** It selected all numeric columns, and Polars' own list lacks those two types.

**Fix.** A first fix changed the selector, and was undone because saved runs have it in their fingerprints. Now the node keeps both. Digests go by the old one, and a query uses the new one if its record has the choice `fills as Polars`, which only new queries make. A program that relied on the filling now keeps its nulls, so this is an upgrade step.

**Test.** The two `test_fill_null_*` in `tests/data/test_one_value.py`, and `tests/formats/test_fills.py`.
