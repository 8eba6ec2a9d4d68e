# A node that reached only the standbys worked beside its successor

**Found by** an independent check (a model), with three controllers in network namespaces.

**Cause.** A node that reaches most controllers takes its lack of a leader for an election. So one that had lost the leader and its peers, but not the two standbys, went on for 120 s. The leader still heard those peers, and started the successor after 4 s.

**Fix.** A standby says whether it has heard a leader in the last 1.5 s, and only those that have not count toward an election.

**Test.** `test_a_program_that_reaches_only_the_standbys_has_ended_before_its_successor_runs`.
