# A reader of the backup repeated a finished key

**Found by** an independent check of the operator's tools (a model).

**How it showed.** After a failover the night was trained a second time, on top of its own result.

**Cause.** A keyed job was held only until the first listing, which could be five minutes old.

**Fix.** It waits for a fresh listing, as look-ups do.

**Test.** `tests/backup/test_standby.py`.
