# Good records were condemned for good

**Found by** an independent check of the operator's tools (a model).

**How it showed.** The newest records served nothing after old ones had been tried twice. So did a restored copy if any process
had restarted since, and confirmed records when a node returned.

**Cause.** Any term, incarnation or revision that the records lacked was taken for proof of a lost commit, and the verdict was
permanent. Nodes kept the term of a leader that had refused them.

**Fix.** Only a commit condemns. Other signs put the records in doubt until `confirm-records`, and the leader moves its numbers
past the node's. A confirmation begins an epoch, and a node of an earlier one can only be kept out. Nodes keep a term once they
are accepted. A test that expected a verdict after a mistaken confirmation now expects those nodes to be kept out with their
copies.

**Test.** `tests/control/test_doubted_records.py`.
