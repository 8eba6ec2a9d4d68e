# Some credentials were not listed

**Found by** an independent check (a model) of the fixes to 0.6.0's saved state.

**How it showed.** A resume took a new `AZURE_STORAGE_KEY` for an edit, which 0.6.0 had not.

**Cause.** The list of names that replaced 0.6.0's search for words lacked such keys, cookies and credentials.

**Fix.** The list has them, for environment variables. A plain `*_KEY` stays out, since `LABEL_KEY` is a column.

**Test.** `tests/training/test_what_stays_new.py`.
