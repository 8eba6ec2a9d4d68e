# A run that saved nothing was hidden, and then forgotten

**Found by** a second independent check of the operator's tools (a model).

**How it showed.** `checkpoints delete NAME` took the good model without asking for an id. `resume=True` was refused with no
remedy, and after 200 jobs returned the older run's model.

**Cause.** `delete` saw only runs with checkpoints, and the others went with their jobs.

**Fix.** `delete` counts and takes them. One that is its name's newest stays until it is deleted or superseded.

**Test.** `tests/control/test_runs.py`: `test_a_newest_run_that_saved_nothing_outlasts_its_job_until_it_is_deleted`, and
`tests/cli/test_checkpoints.py`.
