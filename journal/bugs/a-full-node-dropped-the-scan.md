# A full node dropped the scan while others had room

**Found** in the run of 40 TB, and shown on one host by an independent check (a model).

**Seen.** With 28 to 49% of all disk free, one lost machine had 9 to 17 times its share of the input read again. Nothing had said so.

**Cause.** Rows were evened out with no regard to disks, so machines with more slots filled first. One refused write then dropped all of a node's spare outputs, though its task had already gone elsewhere.

**Fix.** [The account of room](../account-of-room.md) keeps tasks off a node that has none. Spares go only when the whole cluster is full, or a worker that cannot leave still waits, and the job says so.

**Tests.** `tests/simulation/test_tight_disks.py`, and `test_a_full_node_keeps_the_scan_while_others_have_room_for_its_rows`.
