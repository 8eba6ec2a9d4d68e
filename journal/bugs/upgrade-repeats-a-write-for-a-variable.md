# After the upgrade, a write was repeated for an unchanged variable

**Found by** an independent check of upgrades (a model).

**How it showed.** A job of 0.4.0 had a constant with the name of an `--env` variable. After the upgrade its write was made again, so its run began at step 0.

**Cause.** 0.4.0 took the names of constants for texts, and noted that variable. The new note lacked it, and the two were compared whole.

**Fix.** Each variable in either note is compared with its present value.

**Test.** `test_a_write_is_kept_if_an_earlier_release_noted_a_variable_that_it_does_not_name` in `tests/training/test_retry_gaps.py`.
