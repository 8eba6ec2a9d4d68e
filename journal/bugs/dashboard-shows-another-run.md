# The dashboard showed a compared run as the chosen one

**Found by** a check of the dashboard in a browser (a model).

**How it showed.** `#run=r99&compare=r1` showed r1's title and plots.

**Cause.** The chosen run was the first of a list from which missing ones had been dropped.

**Fix.** Nothing is compared without a chosen run.

**Test.** `tests/dashboard/test_misleading.py`: `test_a_compared_run_does_not_stand_in_for_a_missing_one`.
