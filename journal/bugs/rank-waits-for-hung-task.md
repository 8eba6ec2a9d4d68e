# A rank that waited for a hung task was never timed out

**Found by** an independent check of the faults that the journal and the manual listed (a model).

**How it showed.** `step_timeout=8` had not fired after 70 s, and nothing was reported.

**Cause.** Any wait in `dl.get` counted as progress.

**Fix.** It counts as the rank's own work, except while the job's tasks have no slot. A step that waits for a task
longer than `step_timeout` needs a larger one.

**Test.** `tests/training/test_stalls.py`: `test_a_rank_that_waits_for_a_hung_task_is_named`.
