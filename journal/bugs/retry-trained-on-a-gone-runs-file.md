# A retry trained on the file of a run that had been deleted

**Found by** an independent check of the operator's tools (a model).

**How it showed.** A run read a model file and wrote it back. After the `checkpoints delete` that a refusal advised, the retry started
from that file, so the model had the night twice. A run with no name did the same on a new cluster.

**Cause.** A call's notes were passed over once the cluster no longer had its run.

**Fix.** Such a run's files are put back before the same call begins another, and a file that the program replaced after it is
refused, as for any replaced run. If an unnamed run may instead have been an earlier round, the call is refused.

**Test.** `tests/training/test_gone_runs.py`.
