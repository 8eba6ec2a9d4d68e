# An older run's error stood above a newer job's

**Found by** an independent check of the dashboard in a real browser (a model).

**How it showed.** A job without a run failed, and the page began with another job's error.

**Cause.** The newest run and the newest job were chosen apart.

**Fix.** A failed run of another job is shown only when it is chosen.

**Test.** `test_an_older_runs_error_does_not_stand_above_a_newer_jobs`.
