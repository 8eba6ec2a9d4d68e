# `down` succeeded after a crash, though the backup lacked saved steps

**Found by** an independent check of the operator's tools (a model).

**How it showed.** All processes were killed with step 50 saved. `down` exited with 0, the folder was removed, and the backup had step 10.

**Cause.** `down` took a cluster with no process for one that an earlier `down` had stopped.

**Fix.** A `down` whose sync succeeded leaves the empty file `synced` in the cluster's folder, and `up` removes it. Without it, `down` of a
stopped cluster with a backup exits with 1. That includes one that 0.6.0 stopped, whose sync proved nothing.

**Test.** `tests/backup/test_stopping.py`: `test_down_of_a_stopped_cluster_succeeds_only_if_its_stop_confirmed_the_backup`.
