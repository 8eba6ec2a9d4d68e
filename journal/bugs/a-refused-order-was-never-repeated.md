# A refused order was never repeated

**Found by** an independent check (a model) of [the last fix](a-heartbeat-passed-for-a-members-end.md), before any release.

**Symptom.** A job's next group waited for ever beside a live node, and so did every gang behind it in the queue.

**Cause.** Only a node's obeying shows that its old members have ended. If its handler raised, as when it could start no thread, the order counted as refused. Nothing asked that node again, unless a gang was placed on it.

**Fix.** A node that has refused is asked again at the next tick, while anything waits for it.

**Test.** `test_a_node_that_refused_the_order_is_asked_again` in `tests/control/test_early_start.py`.
