# The backup deleted what a listing or a record lacked

**Found by** an independent check of suspected losses of checkpoints, records and backups (a model).

**How it showed.** Two 404s from S3 deleted a whole backup. So went a copy that arrived late, and a run's last copy that had lost
its receipt. A copy that had lost two files made its name mean the run before.

**Cause.** Whatever was not known to be wanted was surplus.

**Fix.** A copy goes only if it is this cluster's, and its run is recorded as deleted or superseded or a whole copy replaces it.
Others are named and left alone, and take their room until an operator removes them. Two empty marks tell an interrupted copy from
one that has lost files. A single mark failed: it took what 0.4.0 had left half-written for damage.

**Test.** `tests/backup/test_evidence.py`, and `tests/formats/test_backup_layout.py`.
