# A query adopted another query's blocks

**Found by** an independent check of a recorded history of jobs under faults (a model).

**How it showed.** A restarted program scored round 2 partly with round 1's model. A retry with another `--env` value
wrote rows of the old value, from a node that had been paused.

**Cause.** A query was named by a counter and its plan. The counter shifts when a call is skipped, a function may read a
file that the plan does not show, and a retry keeps its job's id.

**Fix.** Blocks that a function made are adopted only by a run's own query, whose name is its call's. No blocks are
adopted across a retry. An attempt deletes those that it cannot adopt. The cost: after a lost program, a `collect`,
`materialize` or write with `map_batches` starts over. Adopting for the first such query only was rejected, since the
program may have refitted the model that it reads. Two tests of adoption now give their query a name, as `train` does,
with the same workload and limits.

**Test.** The tests of rounds, retries and deleted blocks in `tests/training/test_rerun_identity.py`.

**Later.** Such blocks [are kept](../kept-work.md) where all that their functions used is known.
