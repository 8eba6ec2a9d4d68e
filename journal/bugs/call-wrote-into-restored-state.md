# An all-reduce under way wrote into restored state

**Found by** a trial of the leads from an independent check of the gang (a model).

**How it showed.** With `all_reduce_async(..., out=a)` above the batch loop, `a` ended at 20 for 14 after a restart.

**Cause.** The step's state was restored while that call was still running.

**Fix.** Calls finish before either loop begins.

**Test.** `tests/training/test_loop_variables.py`.
