# A drained node hid a deadlock of two jobs

**Found by** an independent check of a recorded history (a model).

**How it showed.** Two jobs waited for each other's groups without end while one idle node was drained.

**Cause.** No gang was refused while any node drained, or within 300 s of any node's death.

**Fix.** A node that has left counts as room for 300 s, and only for a gang that would fit with it.

**Test.** `tests/control/test_liveness.py`: `test_a_drained_node_does_not_hide_a_deadlock`, and the test before it.
