# A helper that died while it offered restarted the gang

**Found by** an independent check (a model), before any release.

**Symptom.** With a result of 8 MB, fewer than 27 kills of helpers gave a restart. In 0.8.0 a helper's death costs only time.

**Cause.** Helpers had [begun to offer](../piece-loop.md). The board counted offers in one word, so a member could not tell whether a dead helper's offer had been counted. We had taken that moment for microseconds, but it includes the copy of the sum.

**Fix.** Nothing is counted. Each member's word says how far its offer is, the bell rings when all are made, and the relay passes over a second ring for one call. So the member takes back an unfinished claim, or rings again.

**Test.** `test_a_helper_may_die_at_any_moment_of_the_offer` in `tests/training/test_helpers.py`.
