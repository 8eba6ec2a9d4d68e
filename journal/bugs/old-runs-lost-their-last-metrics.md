# Old runs lost their last metrics

**Who found it.** An independent check (a model) of the operator's tools.

**How it showed.** Past 500,000 points, once a run's job was forgotten and the controller had restarted, `dl.runs()` had nulls for it, and the wrong run seemed best.

**Cause.** Its record was written again with the last values of a history that had been dropped.

**Fix.** A run with no history keeps the values that it has.

**Test.** `test_a_run_that_has_lost_its_history_keeps_its_last_values` in `tests/control/test_archive.py`.
