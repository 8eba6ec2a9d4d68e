# A rebuilt cluster refused its backup under a new path

**Found by** an independent check of the fixes to records and backups (a model).

**How it showed.** A cluster that had only read its backup refused every look-up once the folder had been renamed.

**Cause.** Adopted runs counted as its own, and a reader has no claim to be known by.

**Fix.** Until it begins a run, it is a reader again whenever the new place shows a copy that it adopted, which the random part of the folder's name proves.
Going by the claims also served a reader whose runs had all been superseded. But it took the owner's new, separate backup for the old one, and so served a deleted model. That reader is still refused.

**Test.** `tests/backup/test_evidence.py` and `tests/backup/test_standby.py`.
