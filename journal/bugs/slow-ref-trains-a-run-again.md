# A slow task's ref made a run begin anew

**Found by** an independent check of recorded histories under faults (a model).

**How it showed.** After a restart with links down, a finished run was trained again because a ref in its `fn` was "not the same".

**Cause.** A ref counts by its value. One that does not come within 30 s is like no other.

**Fix.** None: it was found too late to test one. Waiting without limit would hang a program whose task waits for that very run.

**Test.** `test_a_ref_that_comes_late_does_not_train_a_finished_run_again` in `tests/training/test_rerun_gaps.py`, which is expected to fail.
