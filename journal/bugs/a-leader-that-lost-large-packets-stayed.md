# A leader that lost large packets stopped the cluster

**Found by** an independent check (a model), which dropped the leader's packets of over 1,400 bytes. Nobody led until the link was repaired.

**Cause.** Raft's heartbeats and reads are small, so that member stayed Raft's leader and could commit nothing. The other controllers defer to Raft's leader.

**Fix.** A leader whose write has waited 8 s, while every running member's disk is prompt, ends its member for 5 s. The others elect meanwhile. A write that is that slow for another reason costs an election.

That alone failed when the links to programs lost large packets too, since it never came to a write. So controllers also exchange 16 KiB each second, and a leader that has lost three in a row with both others stands aside.

**Test.** `test_another_leads_if_the_leaders_large_packets_are_lost` and the next, in `tests/faults/scenarios/test_controllers_links.py`.
