# A night that was retried after the next one was trained twice

**Found by** an independent check of the operator's tools (a model).

**How it showed.** Night 2 failed after its warm start had finished. Night 3 ran, and night 2 was then retried under Slurm. It trained again
from night 3's model, which already held its rows, and exited with 0. A half-finished scoring job got a newer model in the same way.

**Cause.** A retry took the absence of the run that a name had given it for the user's wish to use another. But the backup drops old runs by
itself, and users delete old ones to make room.

**Fix.** A retry asks again only on the job's first cluster, and only if no other job's run has followed its own of that name. Otherwise the
load raises `DataLostError`. A warm start needs its model only before its first checkpoint, so its run is kept. The cost is that a job which
loads that model itself needs a new key. Keeping the model in the backup was not possible: a cluster does not read other keys' logs.

**Test.** `tests/backup/test_late_retries.py`.
