# A cut-off worker wrote after its successor

**Found by** independent checks (models), and kept as expected failures.

**How it showed.** A task, actor or member on a cut-off machine still ran when its successor did. So did a program that was cut off together with another node, or by a firewall that rejects.

**Cause.** A node ended only programs. It took any leaderless peer, and any refusal, for a sign that no controller led. The leader took a refusal for the node's end.

**Fix.** [One rule for all of a node's work](../cut-off-nodes.md), which has the costs and what is left.

The task's test had its nodes in network namespaces of one kernel, where the leader ends their processes itself, and then hid them from it. Each node is now a machine of its own, and the test has actors and members too. It failed so before the fix.

**Tests.** `tests/node/test_cut_off.py`, and those with `cut_off` or `firewall` in `tests/faults/scenarios/test_woken_writers.py`.
