# `drumline slurm` deleted a model's only copies

**Found by** an independent check of the launchers (a model).

**How it showed.** The backup's mount was away when Slurm ended the job. The finished model was then nowhere.

**Cause.** Each node removed its folder as it ended, and never learnt that the last sync had failed.

**Fix.** A node removes checkpoints only on a word that the launcher sends after a sync has succeeded. Otherwise it keeps its folder, and
prints the command that salvages it. Such folders must be removed by hand.

At first a sync also "succeeded" where there was no backup, or where the backup had dropped one of the job's runs for two newer ones of
its name. Both deleted a named model with exit code 0. The word is now sent only if the backup keeps every named run of the job. The cost
is a folder left on each node by every such job, such as one that trains three stages under one name.

**Test.** `tests/cli/test_slurm.py`: `test_checkpoints_that_the_backup_lacks_stay_and_can_be_salvaged`, and the two after it.
