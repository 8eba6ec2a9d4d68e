# A retry missed a setting that a module had copied at its import

**Found by** an independent check of modules' variables (a model).

**How it showed.** The config was mended, and a retry kept the old model if the trainer had `from config import CFG`. A restart failed for a timing in a dict to which `fit` only added.

**Cause.** A setting counted only under its own module's name, and any mention counted as a read.

**Fix.** A variable also counts for the top-level assignments and imports that are made from it. A function that only stores into it does not count. A copy that a top-level call makes through a getter is not followed.

**Test.** `tests/runtime/test_settings_and_state.py`: `test_a_setting_is_a_value_of_the_functions_that_read_it_or_its_copy`.
