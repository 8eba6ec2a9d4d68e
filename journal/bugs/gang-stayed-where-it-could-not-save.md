# A gang stayed on a node from which it could not be saved

**Found by** an independent check of recorded histories (a model).

**How it showed.** A gang's only node lost its links to the other nodes. The run trained to its end, could not be saved, and began again on the same node, up to ten times.

**Cause.** The failed save blamed no node, and placement prefers the last generation's.

**Fix.** The node whose store the holders could not read is noted like the end of a broken link, so the job's gangs use it only as a last resort. One run is still repeated, since only the final save ends a generation.

**Test.** `tests/faults/scenarios/test_links.py::test_a_gang_leaves_a_node_from_which_its_final_state_could_not_be_fetched`.
