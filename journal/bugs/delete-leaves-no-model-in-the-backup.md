# A deletion left the backup without the name's model

**Found by** an independent check of the operator's tools (a model).

**How it showed.** Two bad nights were deleted, and the cluster was stopped. The rebuilt one had no run of that name.

**Cause.** `checkpoints delete` waited for the removal, but not for the copy of the older run, which had left the backup earlier.

**Fix.** It also waits until the backup holds every ended run that it should. That can take as long as those copies do.

**Test.** `tests/backup/test_standby.py`.
