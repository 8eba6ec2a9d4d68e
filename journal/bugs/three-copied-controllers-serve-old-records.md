# Three controllers' copied folders served an older model

**Found by** an independent check of the operator's tools (a model).

**How it showed.** With the backup not yet mounted, a name gave last week's model, and a new run took an id that the backup already had.

**Cause.** Only a lone controller noticed that its files were copies.

**Fix.** A start in which no member has its own files says so, and the records then serve no run until the backup has been listed. Asking for `confirm-records` was rejected, since a cluster without a backup would gain little for a new stop.
Every new leader also waits up to 10 s for its first listing, which shows a disk that was rolled back to a snapshot.

**Test.** `tests/backup/test_standby.py`.
