# An iterator over a dict's values went stale

**Found by** an independent check of the gang (a model).

**How it showed.** After a restart it gave the values that the dict had at the checkpoint.

**Cause.** Python pickles such an iterator as a list.

**Fix.** It is an obstacle, so the loop is saved where it does not hold one.

**Test.** `tests/training/test_loop_variables.py`.
