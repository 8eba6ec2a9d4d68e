# One flipped bit on a node stopped the cluster for good

**Found by** an independent check (a model). A node came back with `"revision":12` turned into 92. The leader took that for proof that its own records were old, and stored the verdict. Nothing could lift it.

**Cause.** `node.json` had no checksum, and one node's word was final.

**Fix.** The file has a digest, and counts as absent if that does not match. It is an added field, so 0.6.0's files stay valid. For those, `confirm-records` lifts a verdict that rests on one node's word. A condemned leader goes on reading reports, and a copy of a newer checkpoint or a second witness makes the verdict final. The command first waits for the running nodes to report. A new term then begins, since the condemned one has ignored deaths and answers.

The other numbers that can condemn the records are in a bundle's manifest, which had a digest already. The revision in a commit note's name has none, but can only raise a doubt, which `confirm-records` ends.

**Tests.** `test_no_flipped_bit_changes_what_a_nodes_record_says` in `tests/node/test_daemon.py`, and the two tests of lifting a verdict in `tests/control/test_doubted_records.py`.
