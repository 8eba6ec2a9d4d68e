# A retried job of 0.4.0 waited for the backup for ever

**Found by** an independent check of backups and upgrades (a model). No release had this bug.

**How it showed.** A job of 0.4.0 had two runs under one name. After the upgrade its retry went back to the first, and `train` then waited for the backup until it failed.
The same rank also put that run above a later job's, so the name gave the older model.

**Cause.** Runs of 0.4.0 have the rank 0, so the returned one got 0.00001. Its file was named `rank-1e-05`, which the listing does not take for a rank.

**Fix.** The name has all of the digits, with no exponent. A run gets no new rank if a later job of 0.4.0 has finished one of that name, since none lies between the two.

**Test.** `test_a_rank_just_above_that_of_a_run_of_0_4_is_listed` in `tests/formats/test_backup_layout.py`, and `test_a_retry_goes_back_to_a_run_of_0_4` in `tests/backup/test_returned_runs.py`.
