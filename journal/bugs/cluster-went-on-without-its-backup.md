# A cluster went on without its backup

**Found by** a check of the limits that the manual and the journal listed (a model).

**How it showed.** With the mount missing, runs were confirmed into the bare mount point. Without the option, or after 0.3.0 had
rewritten `cluster.json`, they were copied nowhere. A rebuilt cluster then served an older model. A lost claim file locked the
cluster out.

**Cause.** The place was only an option, and the claim only a file in the place.

**Fix.** A record of its own keeps both. A place that shows no trace of the backup is waited for, a controller without the option
uses the recorded place, and a lost claim is written again. An emptied backup is no longer refilled unattended.

**Test.** `tests/backup/test_evidence.py`, and `test_the_backup_outlasts_a_missing_mount_and_a_lost_setting` in `test_backup.py`.
