# A finished key ran again if its job had trained nothing

**Found by** an independent check of the operator's tools (a model).

**How it showed.** A scoring job, submitted on two clusters or given to `sbatch` twice, wrote its rows twice.

**Cause.** Only the backup's owner wrote keys, and a cluster became that by training.

**Fix.** Keys conflict with nothing, so they are written without a claim. Since any cluster may now add one, each `submit --key` asks the
backup about its key.

**Test.** `tests/backup/test_confirmations.py`: `test_a_reader_backs_up_a_finished_key_and_leaves_the_backup_to_its_owner`.
