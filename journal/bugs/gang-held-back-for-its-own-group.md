# A waiting gang deadlocked a job that held a group

**Found by** an independent check of a recorded history of jobs under faults (a model).

**How it showed.** One job held a `dl.reserve` group and then called `train`. Another job's large gang had waited 15 s.
Both waited for ever, with most slots idle.

**Cause.** The large gang held all later ones back, counting on every group to end by itself. That group could end only
after the gang that was held back.

**Fix.** A gang holds others back only if it would fit in the slots that are [expected to come
free](../holding-back.md). Exempting every job with a group was rejected, since such a job could then starve the large
gang. Two jobs whose groups leave neither room are a true deadlock, and the later one is refused after 300 s. Three
older tests had modelled training by runs without terms, which are groups, and now give terms.

**Test.** `tests/control/test_liveness.py`, and `tests/simulation/test_every_job_ends.py`.
