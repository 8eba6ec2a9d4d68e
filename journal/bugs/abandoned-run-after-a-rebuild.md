# After a rebuild, a name gave an abandoned run

**Found by** reading the order of a name's runs (a model).

**How it showed.** A retry went back to its job's first finished run. A cluster that was rebuilt from the backup gave the second.

**Cause.** A copy holds the rank that its run had when it was made, and copies are never changed.

**Fix.** The new rank is written as an empty file in the copy's folder, and `train` waits for it. A cluster that reads the backup applies it at each listing. The first version removed the abandoned run's copy instead. A second check (a model) found that a standby kept that run, that another job's run between the two came first on a new cluster, and that the removed run's id was given again. That version is undone.

**Test.** `test_a_run_that_a_retry_returned_is_the_newest_on_a_new_cluster_too` in `tests/backup/test_decisions.py`, and `tests/backup/test_returned_runs.py`.
