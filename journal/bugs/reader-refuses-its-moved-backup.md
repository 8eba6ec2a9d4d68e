# A rebuilt cluster refused its backup under a new path

**Found by** an independent check of the fixes to records and backups (a model).

**How it showed.** A cluster that had only read its backup refused every look-up once the folder had been renamed.

**Cause.** Adopted runs counted as its own, and a reader has no claim to be known by.

**Fix.** Until it begins a run, it is a reader again whenever the new place shows a claim that it has seen. Going by the first listing, and by the copies that it had adopted,
failed for a mount that came late and for runs that had been superseded.

**Test.** `tests/backup/test_evidence.py` and `tests/backup/test_standby.py`.
