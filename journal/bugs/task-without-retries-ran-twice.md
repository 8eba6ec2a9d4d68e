# A task with `max_retries=0` ran twice after a drain

**Found by** an independent check (a model).

**How it showed.** Its machine got SIGTERM and died 3 s later. The task ran again, and nothing raised.

**Cause.** The tasks of any revoked worker were queued again, and a drain, a shunned node and a reloaded module all revoke.

**Fix.** Such a task is never queued again. Those three still wait for it. If its slot is taken for a gang or another job, it now raises `WorkerCrashedError`.

**Cost.** With no fault at all, another job's gang can fail such a task, which 0.6.0 ran again. An independent check (a model) showed that, and `docs/jobs.md` now says it.

**Test.** `test_a_task_without_retries_fails_when_its_revoked_worker_ends`.

**Open.** A gang of equal priority could wait for such a task. That was not tried: the controller would have to know which leases run one, and a task that waits for that gang's result would then wait for ever. `tests/runtime/test_open_resets.py` has the expected failure.
