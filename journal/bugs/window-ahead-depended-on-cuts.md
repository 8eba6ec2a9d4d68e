# A window that looks ahead depended on the cuts

**Found by** an independent check of 0.8.0 (a model).

**How it showed.** With `period="1d", offset="0d"`, counts differed from Polars' after a cut in the repeated hour. Months did the
same after the 28th.

**Cause.** Polars never moves a window's end back, and a partition got no earlier rows for such a window.

**Fix.** It gets the last two hours, or four days for months. Polars' own answer differs there with its number of threads, and
ours is that of one.

**Test.** `test_a_window_that_looks_ahead_does_not_depend_on_the_cuts` in `tests/data/test_windows.py`.
