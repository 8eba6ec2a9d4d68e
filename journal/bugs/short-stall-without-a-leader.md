# A short stall cost a node its workers while no controller led

**How it showed.** An independent check (a model) paused the controller, and then a node for 2 s. The node ran on, and its member was killed 2 s later.

**Cause.** After a stall of 1.5 s, only a leader's answer renewed the lease.

**Fix.** Half a second of prompt turns renews it too. A node that can reach a leader learns of its death in that time, unless it is on probation, which therefore does not count.
One that cannot is like any node that runs on while cut off. [That case](a-cut-off-program-wrote-after-its-successor.md) has its own entry.

**Test.** `test_it_outlives_short_stalls_while_no_controller_leads` in `tests/faults/scenarios/test_woken_writers.py`.
