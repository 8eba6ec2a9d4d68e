# A jump of the leader's clock cancelled a job

**Found by** an independent check (a model), which set the clock forward by two hours under a job with a timeout of one.

**Cause.** A deadline is a time of day, so that it outlasts a leader.

**Fix.** The leader compares that clock with the time since boot, and moves running jobs' deadlines by any jump of over 1 s. A new leader still trusts its own clock.

**Test.** `test_a_jump_of_the_leaders_clock_brings_no_timeout_nearer` in `tests/control/test_process.py`.
