# A program on a cut-off node wrote after its successor

**Found by** an earlier independent check (a model), and kept as an expected failure.

**Cause.** A node that runs renews its own lease, since the lack of a leader must end nothing.

**Fix.** A node with a submitted program keeps the addresses of five peers, on other hosts if there are any. When its leader falls silent, it asks them. If they are all silent for 2 s, or one has had a leader for 3 s, it ends its programs as its lease runs out. A refused connection is a sign of life, since that host has answered.

A later independent check (a model) reset the node's link to the leader as the cut began. The successor then wrote from 1.7 s, and the old program until 3.6 s, since only silence held successors back. A closed connection now does so too, unless the node's port refuses connections. That costs about 4 s.

**Cost.** If the controllers and all five peers fall silent together, as the other host of two can, the program is ended needlessly, and starts again later. This price cannot be avoided: the node sees the same silence whether it or the rest is away, and the other guess lets two programs write at once.

**Left.** Tasks, actors and members go on until the node is back. So does a program that is cut off together with one of its peers, which looks just like having no leader, one behind a firewall that refuses connections, and one on a frozen machine. [A later rule](../cut-off-nodes.md) covers most of those.

**Tests.** `tests/node/test_cut_off.py`, `test_a_program_waits_for_the_lease_of_a_node_that_hung_up_and_may_still_run`, and `test_a_program_whose_node_is_cut_off_does_not_write_after_its_successor` in `tests/faults/scenarios/test_woken_writers.py`.
