# A value that could not be made again had one copy

**Found** by an independent check (a model) of what the manual admits.

**Seen.** One lost machine failed a job with `DataLostError` if it held a value from `put` or an actor, a large argument, or a result whose task's record had been dropped.

**Cause.** Nothing copied such a value, though no lineage could make it again.

**Fix.** One that lasts a second is copied to another machine in the background, and that copy stands in. This is only part of a cure: a loss before the copy is made still fails the job. Copying before `put` returns would close that gap for `put`, but would charge every short-lived value and every actor's call a transfer.

**Test.** `tests/runtime/test_value_copies.py`.
