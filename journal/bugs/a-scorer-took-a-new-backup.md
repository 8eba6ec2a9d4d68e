# A cluster that only scored took a new backup

**Who found it.** An independent check (a model) of the operator's tools.

**How it showed.** A lost backup was begun anew. A cluster that only scored filled it with its old model, and the one that trained was refused for good.

**Cause.** Adopted runs counted as a cluster's own, and any cluster claimed an unclaimed backup.

**Fix.** A reader stays one until it begins a run, or an operator runs `backup sync` there. A cluster that was started first, and is outclaimed before it has had a run, becomes a reader.

**Test.** `test_a_cluster_that_only_reads_leaves_a_new_backup_to_the_one_that_trains`.
