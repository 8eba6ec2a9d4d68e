# After the upgrade, a retry trained a run of 0.4.0 on its own result

**Found by** an independent check of upgrades (a model).

**How it showed.** A job of 0.4.0 finished a run whose `fn` loaded and saved `model.npy`, or loaded its own name, and then failed. The retry after the upgrade trained the night twice, with exit code 0.

**Cause.** A retry repeated every finished run of 0.4.0, which noted too little to show an edit. The checks for a run's own result needed those same notes.

**Fix.** Such a run is kept, as 0.4.0 kept it, if its name was loaded above it or is a text in `fn`, or if a file that `fn` names was written while it ran. Any other is repeated, and is refused if it loads its own name or reads a file from that time. The cost is that a kept run misses the edits that 0.4.0 missed. A retry that edits such a run's call is not checked.

**Test.** `test_a_retried_job_of_0_4_0_is_not_trained_on_its_own_result` in `tests/training/test_rerun_upgrades.py`. The open cases are expected to fail in `tests/training/test_rerun_gaps.py`.
