# A backup was taken over by a cluster that had no use for it

**Found by** an independent check of the operator's tools (a model).

**How it showed.** An emptied controller, a replacement without `--peers` and a cluster that only read a model each locked the
live cluster out. Commands also took that replacement's answers for the cluster's.

**Cause.** Every new set of records claimed the backup at once.

**Fix.** A cluster claims another's backup only when it first begins or deletes a run, and a node has joined it. Until then it
lists the backup for each look-up. A second check found that it kept a run that the owner had deleted, so a deletion leaves a
note. Whoever is given three addresses passes over a lone controller.

**Test.** `tests/backup/test_evidence.py`: the tests of readers, and `tests/control/test_records_damage.py`.
