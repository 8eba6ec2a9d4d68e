# A node that was cut off from itself hung its gang

**Found by** CI, as a rare failure of `test_a_cut_in_training[two members]`.

**How it showed.** The gang saved step 500 and stood at step 501 for good, with no restart and no word of a stall.

**Cause.** Placement follows measured round trips, so now and then ranks 0 and 1 share a node. The test then cuts that
node off from its own address. Members of one node talk through shared memory, so the gang trained on until it had used
the rows that it had read ahead. Its readers then dialled their node for ever, since they retried every lost connection.
The controller, the program and the other nodes all still reached that node, and the check for stalls leaves a wait for
rows to whoever makes them.

**Fix.** A reader whose dial fails, or whose node has not answered for 5 s, tries two new connections to that node. If
both fail, the member reports it. The driver probes the node's link to itself as it does any link that members report,
and gangs and leases avoid the node until it is repaired. A member that cannot open its store reports the same. It costs
one local connection for every 5 s that a read takes. The test that found it is unchanged.

Other waits on a worker's own node were looked at. A snapshot's failure already ended the generation, a task's worker
exits, and an executor's task gets a backup attempt on another node.

**Test.** `tests/faults/scenarios/test_links.py::test_a_gang_leaves_a_node_that_is_cut_off_from_itself`, and
`tests/control/test_broken_links.py::test_a_node_that_cannot_talk_to_itself_is_left_out`.

**What failed.** The first fix barred such a node from copies for the rest of the program, as an independent check (a model) found. It is now barred only while the link is down: `tests/control/test_moves.py::test_a_node_that_once_could_not_reach_itself_gets_copies_after_the_repair`.
