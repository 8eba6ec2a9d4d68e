# A member or program that woke wrote over a newer model

**Found by** an independent check of the documented limits (a model).

**How it showed.** Rank 0's machine was paused while it evaluated. After the job had ended with 0, the member woke and put the first epoch's weights
over `model.npy`. A replaced submitted program put the first night's model over the second's.

**Cause.** Only a copy with a twin had a lease. Anything else ran on until its node had rejoined and killed it.

**Fix.** [Each node's warden](../wardens.md) has the kernel kill its members and submitted programs once the node has stood still for its lease, and
the controller waits that out. A restart after silence takes 2.75 s longer, and one after a closed connection no longer. A node that runs on while it
is cut off keeps its processes, and that remains a known issue.

**Test.** `tests/faults/scenarios/test_woken_writers.py`.
