# A gang restarted to leave a slow node, and came back to it

**Found by** `test_a_gang_leaves_a_slow_node_whose_ranks_fit_on_no_one_other`, which had three generations in 2 runs of 32.

**Cause.** A restart passes over nodes that joined in the last 10 s, since they may still be loading libraries. That also held for the nodes that the policy had chosen. Once [its evidence outlasted the check](../shape.md#the-evidence-outlasts-the-check), it could order the restart within those 10 s.
The gang then began on its old nodes, spent 16 s on a trial of them, and restarted again.

**Fix.** A node that the gang wishes for, and was not on before, is not passed over for being new.

**Test.** `test_a_gang_that_restarts_to_reach_a_newcomer_gets_it`. The older test of newcomers had waited 9.99999 s, so that all its nodes were new and it showed nothing.
