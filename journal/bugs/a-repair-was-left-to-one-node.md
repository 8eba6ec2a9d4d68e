# A repair was left to the one node with a roomy disk

**Found** in the run of 40 TB, where the gang stood still for 166 s, and shown on one host by an independent check (a model).

**Seen.** One node of 24 ran 78 to 100% of the reducers that were made again. With less disk on that node, the repair was faster.

**Cause.** A node counted as nearly full unless it had room for four uncompressed outputs for each slot. Any number of nodes could be left out, short of all.

**Fix.** [The account of room](../account-of-room.md) asks only whether the next output fits, as it will be stored.

**Tests.** `tests/simulation/test_tight_disks.py`, and `test_all_nodes_with_room_share_the_recovery_though_one_has_far_more`.
