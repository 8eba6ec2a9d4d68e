# A rebuilt cluster refused its backup under a new path

**Found by** an independent check of the fixes to records and backups (a model).

**How it showed.** A cluster that had only read its backup refused every look-up once the folder had been renamed.

**Cause.** Adopted runs counted as its own, and a reader has no claim to be known by.

**Fix.** It stays a reader if the new place has a copy that it adopted, which the random part of the folder's name proves. Any other place is treated as before.

**Test.** The two tests of a cluster that has only read, at the end of `tests/backup/test_evidence.py`.
