# A gang restarted on a node that was cut off from itself

**Found by** `test_a_gang_leaves_a_node_that_is_cut_off_from_itself`, which began to fail while 0.6.0 was made. The members on other nodes ran for 10 s without the rest.

**Cause.** Only a failed dial of a member's own store counted against its node. A call on a socket that was already open timed out with a plain error, so the next generation
was placed there again. Which change made that call come first was not traced.

**Fix.** Any call to its own store that loses its connection names the node.
