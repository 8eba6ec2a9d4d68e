# A label with the time of day stopped a restarted run

**Found by** an independent check of ordinary programs (a model).

**How it showed.** The settings held `time.ctime()`, which `fn` never used. After a restart the run raised `ResumeError`, where 0.4.0 went on.

**Cause.** Only texts with a date in digits counted as readings of the clock.

**Fix.** For an unfinished run, so does a `ctime` or an `HH:MM:SS` that the local clock showed during the attempt. Its steps are still compared. The first version also masked a constant that only one attempt ran through, and so stopped that run. Now it is enough that the calls agree with or without the mask, at the cost of one more digest of `fn`. Other spellings, such as `"%b %d %H:%M"`, are still refused: no list of them is complete, and one with no seconds may well be a setting.

**Test.** `test_a_label_with_the_time_of_day_does_not_stop_a_restarted_run` in `tests/training/test_rerun_values.py`.
