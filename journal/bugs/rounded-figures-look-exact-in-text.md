# Rounded figures look exact in text

**Found by** an independent check of the status and exports (a model).

**How it showed.** `status`, `runs` and the progress line show 0.99996 as 1. `status` shows a deleted checkpoint like none.

**Cause.** Only the dashboard marks these.

**Fix.** None: there was no time, and nothing was tried.

**Test.** `test_a_rounded_figure_does_not_look_exact`, expected to fail. The deleted checkpoint has no test.
