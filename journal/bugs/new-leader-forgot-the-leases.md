# A new leader started a successor while the paused program could still wake

**Found by** an independent check of a recorded history (a model).

**How it showed.** Late heartbeats had made every [lease](../wardens.md) 14 s long. A program's node was paused, and the controller restarted. The next attempt finished 7 s into the pause, and the first woke and wrote over its file, with exit code 0.

**Cause.** A leader assumed the shortest lease for a node that it had not heard. It also knew nothing of a wait that the last leader had begun.

**Fix.** The cluster's record has the longest lease that a node may hold, in whole seconds, and whether a silent node's lease is still running. A new leader waits that long before it replaces a node's members and programs, or starts any that were waiting.
It costs a write when the length changes, and one when a silent node's lease ends. A change of leader within a minute or two of late heartbeats makes such a restart wait up to their lease.

At first a longer lease was granted without waiting for its record, since leases grow when a host is overloaded, which is when its disk is slow. But a leader that was lost between the two left the earlier length. Now no lease is longer than the disk says. A stuck disk may so cost a late node's work, but no file.

**Test.** `tests/control/test_ward_leases.py`.
