# An emptied controller went on from the backup, past live nodes

**Who found it.** An independent check (a model) of the operator's tools.

**How it showed.** After a power cut, a controller with an empty disk and one new node came up first. The old nodes, with step 110, were kept out, and the retry resumed from step 5.

**Cause.** Adopted runs counted as use of the new cluster, so an old node was simply another cluster's.

**Fix.** The records name the clusters whose runs were adopted. A node of one of those with a newer step raises a doubt, which only an operator ends. That holds only while the run is the newest of its name: at first, an old machine that booted days later stopped every night.

**Test.** `test_a_node_of_the_old_cluster_with_a_newer_step_raises_a_doubt` in `tests/backup/test_rebuilt.py`.
