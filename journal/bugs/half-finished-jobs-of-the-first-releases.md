# Half-finished jobs of the first releases fail or repeat writes

**Found by** a review of the manual (a model), which admitted it.

**How it shows.** After an upgrade, a job of 0.1.0 or 0.2.0 repeats a finished write or fails on it. One of 0.3.0 that trains on a `random_split` without `by` is refused. An old run's `group_by` of floats can end in `DataLostError` after a lost machine.

**Why no fix is possible.** In each case the old release did not store what is needed.

- A folder that the job had written has the same bytes and records as one that was there before it. Passing over both would take stale rows for the job's own.
- A job of 0.3.0 does not say which release began it, and the sides differ by release.
- The old plan added floats in an order that depended on timing. Making lost rows again cannot repeat it, and another plan would change the run's bits.

**Test.** `test_a_job_of_0_2_0_passes_over_its_finished_write` is an expected failure, on a stand-in for that release's write. Those of the other two are in `tests/formats/test_open_old_plans.py`.
