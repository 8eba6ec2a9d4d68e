# A reading cluster gave a deleted model while its backup was away

**Found by** an independent check of the operator's tools (a model).

**How it showed.** `load_checkpoint` returned the model of its last listing, with no error.

**Cause.** A lookup stopped waiting for a fresh listing as soon as one had failed.

**Fix.** It waits for 10 s, and then raises. A run's id still loads from the nodes.

**Test.** `tests/backup/test_readers.py`: `test_a_reader_looks_up_no_name_while_its_backup_is_away`.
