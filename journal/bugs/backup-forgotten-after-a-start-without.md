# One start without its backup made a rebuilt cluster forget it

**Found by** an independent check of the operator's tools (a model).

**How it showed.** Given the backup again, it refused it, or left a deleted run there for the next cluster.

**Cause.** Giving up the place deleted the record of what had been adopted.

**Fix.** The record stays, with an empty place.

**Test.** `tests/backup/test_readers.py`: `test_a_start_without_the_backup_forgets_nothing_about_it`.
