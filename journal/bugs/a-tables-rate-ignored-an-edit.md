# A table's rate ignored an edit

**Found by** an independent check (a model) of 0.6.0.

**How it showed.** After a resume in mid-epoch with a named edit, a rate set above the batch loop reached an array but not the table: -45 against -165.

**Cause.** The restore always assigned the saved rate, and the marks of an epoch did not cover it.

**Fix.** Each table's rate has a mark, and takes its new value unless the batch loop had changed it. A checkpoint of 0.6.0 has no such mark, so there the edit still applies from the next epoch.

**Test.** `tests/training/test_edits_apply.py`.
