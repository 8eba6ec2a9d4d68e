# A reset of a task's or an executor's link counted as a crash

**Found by** the developer of the other fixes of resets (a model).

**How it showed.** A task with `max_retries=0` raised `WorkerCrashedError`, and a query's task ran again and spent an attempt.

**Cause.** Only the user's actors resumed their connections.

**Fix.** Every worker does so, except a training gang's members, whose gang restarts. A worker whose program has died now waits until its node ends it, as actors do.

**Test.** `test_running_tasks_and_queries_outlast_resets_of_their_links`.
