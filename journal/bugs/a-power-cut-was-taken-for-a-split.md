# A power cut was taken for a split

**Found by** an independent check (a model). If one host did not return from a power cut, nothing started for 120 s.

**Cause.** The leader knew the lost node's peers by address and port, and a node draws its port anew when it starts. So the peers had all returned, and none counted as a witness.

**Fix.** The port does not count. A peer that has moved to another is silent to the lost node, which then ends its work as outnumbered. One that returns under another address still costs the wait.

**Test.** `test_a_power_cut_that_one_host_does_not_outlive_costs_no_such_wait`.
