# `delete` reported a run gone that the backup still had

**Found by** an independent check of the operator's tools (a model).

**How it showed.** A bad model was deleted during an outage of the backup, and a rebuilt cluster served it.

**Cause.** The command returned once the record was durable.

**Fix.** It waits until a listing lacks the run, and otherwise fails and says where the run still is.

**Test.** `tests/backup/test_evidence.py`: `test_a_deletion_is_confirmed_only_once_the_backup_has_lost_the_run`.
