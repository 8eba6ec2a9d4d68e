# A retry put its first stage above its unfinished second

**Found by** an independent check of the fixes to backups and retries (a model). 0.4.0 was right.

**How it showed.** A job trained two stages under one name, and was retried in the second. If that try ended before it saved, `resume=True` returned the first stage's model, and the second left the backup. If it did save, a cluster that was rebuilt before the next copy made the same choice.

**Cause.** A retry that returns a finished run makes it the name's newest, since the later ones may have been abandoned. Only a commit ranked the second stage again, and the backup learnt of that only with its next copy.

**Fix.** The program does not give the name back to a stage while a later one is unfinished. And a run that a retry goes on with passes its job's others at once. The record keeps the rank that was given so, and the backup gets it once, not at each commit.
Ranking the job's last unfinished run again whenever a retry fails was tried too. The controller cannot tell that run from an abandoned edit's, and the program can.

**Test.** `tests/backup/test_returned_runs.py` has the controller's side.
