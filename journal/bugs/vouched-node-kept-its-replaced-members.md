# A busy node that had been declared dead kept its replaced members alive

**Found by** an independent check (a model), before 0.6.0 was released.

**How it showed.** A node was paused for 2.8 s, and woke into a turn of its loop that took 9 s. Its member's successor began after 4.7 s, and the old member wrote the user's
file until 11.9 s. With 0.5.0 it had ended after 3.9 s.

**Cause.** The thread that vouches for a late loop renewed the warden's lease before it spoke, and the leader gave it no answer. So it never learned that the node was dead.

**Fix.** The leader answers whether the node counts as alive, and only a yes renews the lease, from the moment of asking. With no leader, a loop that is 4 s late loses its members, as in 0.5.0.

**Test.** `test_it_has_ended_although_its_node_wakes_too_busy_to_learn_of_its_death`, in `tests/faults/scenarios/test_woken_writers.py`.
