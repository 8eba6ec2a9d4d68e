# Two nodes with one id evicted each other for ever

**Found by** an independent check of the controller, nodes and tasks (a model).

**How it showed.** A paused node was replaced under its id, and woke. The run used up its restarts.

**Cause.** Any registration replaced a live node.

**Fix.** A node with an older incarnation and another address is refused while its successor lives, and logs why.

**Test.** `tests/control/test_lost_connections.py`: `test_a_woken_node_does_not_evict_the_one_that_took_its_id`.
