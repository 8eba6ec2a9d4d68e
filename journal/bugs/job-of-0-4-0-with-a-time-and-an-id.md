# A half-finished job of 0.4.0 failed after the upgrade

**Found by** an independent check of reruns (a model).

**How it showed.** Its `fn` held a start time and a `uuid4`. The new release raised `ResumeError` where 0.4.0 went on.

**Cause.** The rule that admits both compares a digest which 0.4.0 did not note.

**Fix.** A run without that digest keeps the rule of 0.4.0: any value may differ if the repeated steps agree.

**Test.** `test_a_half_finished_job_of_0_4_0_goes_on_with_its_runs_and_records` in `tests/formats/test_kept_clusters.py`, on disks that 0.4.0 wrote.
