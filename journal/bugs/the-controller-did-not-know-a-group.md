# The controller did not know a group from a run

**Found by** an independent check (a model). A new leader ended a busy program's group after 10 s, though it waits 120 s for one with actors. And the groups of lost attempts stayed open, so `slots_wanted` grew with each restart.

**Cause.** A group was just a run without terms, and a run outlasts its attempt and has no actors.

**Fix.** `reserve` says that it opens a group. That counts as actors, and ends with its attempt. A group that 0.6.0 left open goes with its job.

**Tests.** The last two of `tests/control/test_fitting.py`.
