# Older readers' filters got no rows from a Delta table

**Found by** an independent check of 0.8.0 (a model).

**How it showed.** With deltalake 1.7 and PyArrow 26, a filter on a float, Boolean, decimal or long text gave no rows. The log
also showed columns that the table keeps out of it.

**Cause.** We wrote no bounds for those types, which the protocol allows and those readers misread. The table's two settings were
ignored.

**Fix.** `lake/delta_statistics.py` writes the bounds that deltalake would, by the same settings.

**Test.** `test_the_log_has_the_bounds_that_deltalake_would_write` in `tests/data/lake/test_writing.py`.
