# A task waited for ever for a removed node

**Found by** an independent check of a recorded history (a model).

**How it showed.** The only node large enough died and was removed. The task never ran, and nothing was said.

**Cause.** The largest size that the program had seen never fell.

**Fix.** It goes by the nodes that are alive or may return. So such a task is refused after 300 s, also if its node would have come back later.

**Test.** `tests/runtime/test_waits_for_slots.py`: `test_a_task_waits_for_the_only_node_that_is_large_enough_until_it_is_removed`.
