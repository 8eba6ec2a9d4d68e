# A gang that had moved could no longer save

**Found by** an independent check of large clusters (a model).

**How it showed.** After a rank had moved and a holder was lost, nothing was saved for the rest of the epoch.

**Cause.** The saver deleted the epoch's first state of a new copy that was still catching up, since its last use lay before the
saved checkpoint.

**Fix.** A piece goes only once its own copy has moved on from it, or has been dropped.

**Test.** `tests/training/test_saver.py`.
