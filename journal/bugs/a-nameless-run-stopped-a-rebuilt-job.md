# A finished run without a name stopped its job on a rebuilt cluster

**Found by** an independent check of steps (a model).

**How it showed.** The cluster was lost in a sweep. Every retry failed with "its result is gone", and `--redo` would have trained the named runs again too.

**Cause.** The backup holds the job's log, but only named runs.

**Fix.** Such a run is made again, as an unfinished one already was. It replaces no model.

**Test.** `test_a_finished_run_without_a_name_is_made_again_on_a_rebuilt_cluster` in `tests/steps/test_stored.py`.
