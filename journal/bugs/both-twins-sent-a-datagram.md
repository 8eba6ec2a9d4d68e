# Both twins sent a datagram

**Found by** a review of the manual (a model).

**Cause.** The address of a `sendmsg` lies behind a pointer, which a filter cannot follow, so the guard was not asked.

**Fix.** It is asked about every `sendmsg` and `sendmmsg` of a replica, and reads the addresses. Holding the making of datagram sockets would need no reading, but would also hold Drumline's own look-ups of nodes' names.

**Test.** `test_a_sendmsg_to_an_address_is_held`.
