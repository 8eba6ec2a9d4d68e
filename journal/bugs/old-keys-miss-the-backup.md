# Keys that finished under 0.4.0 never reached the backup

**Found by** an independent check of the operator's tools (a model).

**How it showed.** After the upgrade and a rebuild, such a key's work was done again, and its older model took the name.

**Cause.** A key's digest was kept only at the moment when its job ended or was forgotten.

**Fix.** The keys of finished jobs are also kept when the records are loaded.

**Test.** `test_a_key_that_finished_under_an_earlier_release_is_kept_too` in `tests/control/test_keys.py`.
