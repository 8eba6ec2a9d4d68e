# After a change of leader, a gang did not wait for a paused node

**Found by** an independent check of a recorded history (a model).

**How it showed.** Rank 0's node was paused for 3.7 s, long after a change of leader. The next generation began at once and finished. The old rank 0 then woke, and saved an old model over the final one.

**Cause.** A gang's nodes were noted only when it started, so an adopted gang had none to wait for.

**Fix.** Adopting a member's lease notes its node.

**Test.** `test_a_gang_that_a_new_leader_adopted_waits_for_a_silent_nodes_members` in `tests/control/test_failover.py`.
