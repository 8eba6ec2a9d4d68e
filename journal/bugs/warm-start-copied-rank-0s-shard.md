# A warm start gave every rank the shard of rank 0

**Found by** a review of 0.5.0 (a model).

**Cause.** `init_from` read only rank 0's state, and no checkpoint said which names were each rank's own.

**Fix.** Checkpoints list those names. Each rank gets the same rank's state for them, and for any that the new run tracks per rank, which covers older checkpoints.
With other `workers`, state that differed is refused.

**Test.** `test_each_rank_starts_from_its_own_state_or_other_workers_are_refused`.
