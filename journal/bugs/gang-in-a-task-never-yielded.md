# A gang that a task trained never yielded

**Found by** a later independent check of the core under link and disk faults (a model).

**How it showed.** A higher job, or a drain, waited for as long as that run lasted.

**Cause.** The controller told only the job's program, and the run's coordinator was in the task.

**Fix.** Notices about a generation go to every session of the job.

**Test.** `tests/control/test_lost_connections.py`: `test_a_gang_that_a_task_trains_is_asked_to_yield`.
