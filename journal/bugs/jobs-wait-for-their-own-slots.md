# Jobs waited for ever for slots that their own groups or actors held

**Found by** an independent check of a recorded history (a model).

**How it showed.** Two jobs each held an actor and asked for a gang that fitted only without one of them. One job did the same with its own `dl.reserve` group.

**Cause.** The search for deadlocks took actors' slots to be coming free, and needed two jobs.

**Fix.** A waiting program tells the controller whether any of its calls or other threads is running. If none is, nothing can release what it holds, and its gang is refused after 300 s with the cause. A node that [has just left](drained-node-hid-a-deadlock.md) still counts as room. Refusing without the program's word would have failed programs that release a group from another thread.

**Test.** `tests/control/test_liveness.py`, from `test_a_gang_that_fits_only_without_its_own_jobs_group_is_refused` on.
