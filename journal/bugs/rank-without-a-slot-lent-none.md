# A rank without a slot waited for ever for its task

**Found by** asking what else a lease's slots are used for, after ranks came to [share them](../sharing-slots.md). No release had this bug.

**Cause.** A member that waits in `dl.get` lends its slots to tasks. A gang that shares slots fills the cluster, and some of its ranks have none to lend.

**Fix.** The controller lends the slots of a neighbour on the same node for such a rank.

**Test.** `test_a_rank_without_a_slot_of_its_own_can_wait_for_a_task`.
