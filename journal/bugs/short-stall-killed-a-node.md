# A stall of 2 s got a live node declared dead

**Found by** tests that failed now and then on a busy host.

**Cause.** The [limit of 2 s](../suspicion.md) was chosen when a gang restarted as soon as a node was declared dead. Since [the wardens](../wardens.md), every successor on several hosts waits 4.75 s for the lease anyway. So the early verdict gained a gang nothing, and cost a live node its actors.

**Fix.** On several hosts, silence is borne for 3.75 s, which is just short of the lease. On one host the limit stays: a stall of that machine stops the leader too, and the leader can see a node that waits for a core.

A longer stall still counts as a death. No limit can tell the two apart, and the lease must end for any successor to start.

**Cost.** A silent machine's rows begin to be made again 1.75 s later.

**Test.** `test_a_node_on_another_host_outlives_a_stall_of_three_seconds` in `tests/control/test_failover.py`.
