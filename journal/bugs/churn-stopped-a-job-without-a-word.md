# Fast churn stopped a job with no cause in `status`

**Found by** the project's [storms](../storm.md): with one of 24 machines lost every 5 s, a job did not finish.

**Cause.** Rows were lost faster than they were made again. Tasks were always running, so the job seemed to wait for nothing.

**Fix.** The leader counts the losses since a job last finished a new task or saved a checkpoint. From three on, the job waits for "machines that stay". It is not failed, since it goes on when the churn ends. It is no faster than before.

**Open.** That is only a message. The real attempt was [second copies under churn](../storm.md), which mended a loss every 10 s.
The storm with one every 5 s was run again twice, with 0.5 GB of logs on four busy cores. Both jobs made progress and lost no saved step, but neither ended within the benchmark's limit, so their bits were not compared:

| `--seconds` | A clean run | Machines lost | Saved at the limit |
|---|---|---|---|
| 30 | 108 s | 29 | Step 604 of 786, after 150 s |
| 60 | 102 s | 59 | Step 1,502 of 1,834, after 300 s |

No copy helps work that takes longer than its machine lives, such as a long task or a gang's start. Failing the job was rejected, since it ends by itself once the churn does.

**Tests.** `tests/control/test_standstill.py`. The expected failure in `tests/data/engine/test_churn_copies.py` shows the simplest form, with one task.

[Stashes](../stashes.md) have since let that storm end, with the clean run's bits.
