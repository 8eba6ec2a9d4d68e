# A cluster took its own backup for another's

**Found by** an independent check of the operator's tools (a model).

**How it showed.** After `id/` and `clusters/` had both been purged, it refused to train.

**Cause.** Without them the backup has no identity.

**Fix.** Its owner accepts it if every copy is one that it wrote or adopted, and claims it again.

**Test.** `tests/backup/test_readers.py`: `test_an_owner_knows_its_backup_after_a_purge_of_the_oldest_files`.
