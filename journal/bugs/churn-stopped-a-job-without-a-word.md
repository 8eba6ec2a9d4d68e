# Fast churn stopped a job with no cause in `status`

**Found by** the project's [storms](../storm.md): with one of 24 machines lost every 5 s, a job did not finish.

**Cause.** Rows were lost faster than they were made again. Tasks were always running, so the job seemed to wait for nothing.

**Fix.** The leader counts the losses since a job last finished a new task or saved a checkpoint. From three on, the job waits for "machines that stay". It is not failed, since it goes on when the churn ends. It is no faster than before.

**Test.** `tests/control/test_standstill.py`.
