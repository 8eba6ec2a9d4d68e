# A reader of the backup kept a deleted model

**Found by** an independent check of the operator's tools (a model).

**How it showed.** A second cluster served a model that the first had deleted, and later wrote it back. It also ignored a new run that had been given a deleted run's id.

**Cause.** The mark in `deleted/` was tried once, and only for runs that still had a copy. A rebuilt cluster counted on from the copies alone.

**Fix.** The records keep each deletion until a listing shows its mark, and `checkpoints delete` waits for that. Ids go on from the marks too.

**Test.** `tests/backup/test_standby.py`.
