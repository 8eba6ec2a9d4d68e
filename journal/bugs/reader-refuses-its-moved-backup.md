# A rebuilt cluster refused its backup under a new path

**Found by** an independent check of the fixes to records and backups (a model).

**How it showed.** A cluster that had only read its backup refused every look-up once the folder had been renamed.

**Cause.** Adopted runs counted as its own, and a reader has no claim to be known by.

**Fix.** Until it begins a run, it is a reader again whenever the new place shows a copy that it adopted, which the random part of the folder's name proves, or the random name that the backup's owner has written in `names/`. That costs one more request in each listing.
Going by the claims also served a reader whose runs had all been superseded. But it took the owner's new, separate backup for the old one, and so served a deleted model. Each claim has a name of its own, so a copy of the backup that another cluster has gone on with is not taken for it either.
A reader is still refused if all of its copies have gone and the backup also has a new owner, since that looks like such a copy, or an owner that still runs 0.4.0.

**Test.** `tests/backup/test_evidence.py` and `tests/backup/test_standby.py`.
