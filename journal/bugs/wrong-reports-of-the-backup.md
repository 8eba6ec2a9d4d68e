# Commands misreported the backup

**Found by** an independent check of the operator's tools (a model).

**How it showed.** `up` counted another cluster's runs, or blamed the backup while records waited for confirmation. `checkpoints
list` placed runs in a backup that lacked them, and `metrics` said that a restored run had reported nothing.

**Cause.** Each answered from what was meant to be so: a default folder, the run's record, or a history that was not fetched yet.

**Fix.** `up` asks its own cluster, and prints what it waits for and what the backup lacks. Status goes by the last listing.
Asking for metrics restores the run first.

**Test.** `tests/backup/test_evidence.py`, and `test_up_reports_its_own_clusters_backup` in `test_backup.py`.
