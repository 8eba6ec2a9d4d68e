# A key's work was done twice

**Found by** an independent check of the limits that the manual listed (a model).

**How it showed.** A finished key ran again on a rebuilt cluster, after 200 other keys, or after a restart of the
controller, which then forgot the wrong keys first.

**Cause.** A key lived only in its job's record, and the ended jobs were put in order by id.

**Fix.** They are ordered by their ends. A digest of the key and its arguments stays for good, and those of finished
keys go to the backup before `submit` exits. That costs about 100 bytes and one empty file for each. An old key that
failed half way is refused. A key that had not finished still begins anew on a rebuilt cluster. Refusing it would stop the night
that a rebuild is meant to save, and going on needs its `once` results in the backup, which holds no job's values.

**Test.** The tests of old keys in `tests/control/test_keys.py`, and `test_a_finished_key_does_nothing_on_a_new_cluster`
in `tests/backup/test_backup.py`.
