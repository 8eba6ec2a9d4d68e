# A stopped attempt's output stayed in its store

**Found by** CI: `test_memory.py` spilled 21.5 MB where it allows 20.6, in a gang that leaves one slot free.

**Cause.** A slow task is raced, and the loser is stopped. If it had stored its output by then, nobody deleted that until the stage was closed. In a store of six blocks, one such block made every later window spill. A trace of each spill showed the same block in one store for 40 s.

**Fix.** The scheduler notes the nodes where an attempt at a task was stopped. Once the task has an output, it deletes that output's names there, and again when the output is released.

| On 32 cores, at a load of about 200 | Runs | Spilled |
|---|---|---|
| Before | 14 | 0 to 42 MB, four of them over the limit |
| After | 8 | 1 to 4 MB |

**Cost.** Up to two more deletions for each stopped attempt. An output that differs from the winner's has other names, and still stays until the stage is closed.

**What failed.** The first guess was the copying of a function's frames, but the code before it failed too, in one run of six. The second was that placement gives up after a stall of 3 s, but a trace showed that it never had.

**Test.** `test_what_a_stopped_attempt_may_have_stored_is_deleted` in `tests/data/engine/test_scheduler.py`. The fault test is unchanged.
