# A refused pool held back another's first task

**Found by** an independent check (a model), before any release had it.

When a pool could not be served, all pools of its shape were passed over with it. But a node whose ranks fill its memory takes only a pool's first task, so two pools of one shape no longer fail alike.
A task that waited for its subtask got no slot for it while the job's executors asked for more, although slots were free. A pool with no task at work is now passed over only with another such.

**Test.** `test_a_pool_that_is_refused_a_second_task_holds_back_no_other_pools_first` in `tests/control/test_fitting.py`.
