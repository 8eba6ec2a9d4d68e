# A retry put its first stage above its unfinished second

**Found by** an independent check of the fixes to backups and retries (a model). 0.4.0 was right.

**How it showed.** A job trained two stages under one name, and was retried in the second. If that try ended before it saved, `resume=True` returned the first stage's model, and the second left the backup. If it did save, a cluster that was rebuilt before the next copy made the same choice.

**Cause.** A retry that returns a finished run makes it the name's newest, since the later ones may have been abandoned. Only a commit ranked the second stage again, and the backup learnt of that only with its next copy.

**Fix.** A run that a retry goes on with passes its job's others at once. So does the job's last unfinished run when a retry fails or is cancelled, if that has only returned earlier ones. The record keeps the rank that was given so, and the backup gets it once, not at each commit.
Still open: while the retry is between the two stages, another program's `resume=True`, or a cluster that is rebuilt from that moment, takes the first. Nothing then says whether the retry will come to the second. That is kept because the old bug was worse: after a reverted edit, the name gave the abandoned run for good.

**Test.** `tests/backup/test_returned_runs.py`, where the open case is an expected failure.
