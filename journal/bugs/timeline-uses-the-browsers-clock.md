# The dashboard's timeline went by the browser's clock

**Found by** an independent check of the status and exports (a model).

**How it showed.** With that clock 10 minutes ahead, a run of 12 s had an axis of over 10 minutes. "Out of date since" was as wrong.

**Cause.** Both called `Date.now()`, while the tables already used the `Date` header of the status.

**Fix.** They use that header too.

**Test.** `test_a_running_runs_timeline_goes_by_the_servers_clock` in `tests/dashboard/test_misleading.py`.
