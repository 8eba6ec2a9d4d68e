# An array that was resized in place ended a restart

**Found by** a trial of the leads from an independent check of the gang (a model).

**How it showed.** `ResumeError` said that it did not fit the checkpoint.

**Cause.** Set-up's arrays are filled in place, at set-up's shape.

**Fix.** Such an array is an obstacle, so the loop is saved less often. Resizing it in the new process could free memory under a
view.

**Test.** `tests/training/test_loop_variables.py`.
