# Plots of narrow or huge ranges were unreadable

**Found by** a check of the dashboard in a browser (a model).

**How it showed.** From 1000.0 to 1000.1 every grid line read 1000. From -1.7e308 to 1.7e308 the plot was empty.

**Cause.** Labels had three digits, and the range's width overflowed.

**Fix.** Labels get up to seven digits, until they differ, and the scale works in halves.

**Test.** `tests/dashboard/test_misleading.py`: `test_a_plot_has_a_curve_and_grid_lines_that_differ`.
