# A repair waited for a dead holder

**Found by** an independent check (a model).

**Cause.** The leader ordered no second copy while one was under way, and the node that made it waited out 10 s of a silent source, though the leader knew of the death.

**Fix.** The leader repeats the order without that holder, and the node ends its wait. It keeps the parts that it has. Ordering a new copy elsewhere would have thrown those away.

**Test.** `tests/node/test_repair.py` and `tests/control/test_copies.py`.
