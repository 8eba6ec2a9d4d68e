# A computed key of time windows replaced its column

**Found by** an independent check of 0.8.0 (a model).

**How it showed.** With `group_by=pl.col("delay") > 15`, the means of `delay` were 0 and 1.

**Cause.** The keys were added under their own names.

**Fix.** A computed key that has a column's name gets a hidden one. Other keys keep their plans, so saved runs on `rolling`
resume.

**Test.** `test_a_computed_key_of_windows_of_time_leaves_its_column_as_it_is` in `tests/data/test_windows.py`.
