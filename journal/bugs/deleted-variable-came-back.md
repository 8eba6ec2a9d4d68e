# A variable that the loop had deleted came back

**Found by** an independent check of the gang (a model).

**How it showed.** After a restart, `"warm_up" in locals()` was true again.

**Cause.** A checkpoint held only bound variables.

**Fix.** It names the live variables that a `for` loop around the steps has deleted, and a restore unbinds them.

**Test.** `tests/training/test_loop_variables.py`.
