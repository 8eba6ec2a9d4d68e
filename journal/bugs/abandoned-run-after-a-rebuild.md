# After a rebuild, a name gave an abandoned run

**Found by** reading the order of a name's runs (a model).

**How it showed.** A retry went back to its job's first finished run. A cluster that was rebuilt from the backup gave the second.

**Cause.** A copy holds the rank that its run had when it was made, and copies are never changed.

**Fix.** A finished run that a retry has passed is no longer wanted in the backup, and `train` waits until its copy has gone. It stays on the nodes, and is copied anew if a retry goes back to it. The first version also removed a later stage that had yet to go on, which a second check (a model) found. The new rank itself is still not in the backup. So a standby that has read the passed run keeps it, another job's run between the two comes first on a new cluster, and the passed run's id can be given again.

**Test.** `test_a_run_that_a_retry_returned_is_the_newest_on_a_new_cluster_too` in `tests/backup/test_decisions.py`, and `tests/backup/test_returned_runs.py`.
