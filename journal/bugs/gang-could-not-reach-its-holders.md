# A gang used up its restarts although its program could read the checkpoint

**How it showed.** A known issue of 0.5.0: the links from all nodes with room to the checkpoint's holders were down.

**Cause.** Members read only from holders. A failed read restarted the gang and counted against that node, which helps only if another node has a link.

**Fix.** A member asks the program for what it cannot read, once for each node and piece. No node is blamed any more.

**Test.** `test_a_gang_outlasts_failed_links_from_its_nodes_to_the_holders`.
