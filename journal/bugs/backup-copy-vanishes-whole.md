# A copy that vanishes whole from the backup is not noticed

**Found by** an independent check of suspected losses of checkpoints, records and backups (a model).

**How it showed.** A run's folder and its receipt were both removed, and the cluster was lost before it had copied the run again. On a new cluster the name meant the run before.

**Cause.** The backup is then, file for file, what it was before that run was copied.

**Fix.** None is possible, since a new cluster has nothing else to read, and must accept that earlier backup. Each added witness only adds a file that must vanish too, as it does when the whole place is put back to a snapshot.
The receipt is such a witness, so the loss of either one is noticed. A cluster that lives copies the run again within five minutes.

**Test.** `test_a_new_cluster_notices_that_a_names_newest_copy_has_vanished` in `tests/backup/test_evidence.py`, an expected failure.
