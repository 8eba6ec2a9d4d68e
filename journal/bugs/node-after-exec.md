# A node killed the background processes of the script that it replaced

**Cause.** After `agent & exec drumline node`, the agent is the node's child and in its process group. A node ends every child that it does not know,
the leader ends all below a silent node, and the kernel ends the group with the node.

**Fix.** If the command has children, it forks once, and the daemon is the child. The parent passes on signals and the exit code, and the daemon dies with it.
A list of children to spare would have been needed in three places, and would have missed the agent's own orphans, which the node adopts.

**Test.** `tests/node/test_bystanders.py`.
