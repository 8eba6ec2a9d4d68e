# An upgraded cluster began a backup beneath a missing mount

**Found by** an independent check of the fixes to records and backups (a model).

**How it showed.** The mount was missing at the first start after the upgrade. `up` succeeded and claimed the bare folder. With the mount back, the cluster refused every run.

**Cause.** The records of 0.4.0 do not say that a place was in use, so it passed for a new one.

**Fix.** The configuration of the controller's last start says so. If 0.4.0 wrote it, with the same place, and the cluster has had runs, an empty place is waited for like any missing mount.
A backup that was emptied on purpose at the upgrade now needs the usual start with `--backup ""`. A controller whose `run` folder was removed cannot tell, as before.

**Test.** The tests of a mount that is missing at the upgrade, in `tests/backup/test_backup.py` and `test_standby.py`.
