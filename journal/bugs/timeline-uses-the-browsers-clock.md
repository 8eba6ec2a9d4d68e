# The timeline goes by the browser's clock

**Found by** an independent check of the status and exports (a model).

**How it showed.** With that clock ten minutes ahead, a run of 12 s had an axis of ten minutes.

**Cause.** The end of the timeline and "out of date since" use `Date.now`.

**Fix.** None: there was no time, and nothing was tried.

**Test.** `test_a_running_runs_timeline_goes_by_the_servers_clock`, expected to fail.
