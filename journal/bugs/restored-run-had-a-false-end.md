# A run from the backup had a false duration

**Found by** an independent check of the operator's tools (a model).

**How it showed.** On a rebuilt cluster, `runs` gave 18 s for a run of 1 s.

**Cause.** The time of the copy stood in for the run's end.

**Fix.** The description keeps the end. Where it has none, as in a copy of 0.6.0 or of a running run, none is shown.

**Test.** `tests/backup/test_late_retries.py`: `test_a_run_keeps_the_time_of_its_end`.
