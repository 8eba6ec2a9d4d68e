# A random filter on partition keys dropped whole folders

There were two causes, and we had guessed only the first. The scan tried each test of the keys once for each folder or footer, and now leaves out tests that call a function. The test still failed: Polars keeps a constant
column as one value, and calls an elementwise function on it once for each frame, also in `select`. `pl.repeat` and `gather` give such columns too. So a frame's columns are now made whole before any expression with a function.

A pure function of the keys no longer skips folders. Calling it twice would not show that it is pure. `tests/data/test_one_value.py` has the test.
