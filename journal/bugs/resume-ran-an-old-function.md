# A resume ran the old code of a function above the batch loop

**Found by** an independent check of the gang (a model).

**How it showed.** An edited `lambda` kept its old code until the epoch ended.

**Cause.** A function's mark left out its code.

**Fix.** The mark covers the code, and the restored function gets the new one. It costs nothing.
At first it always did so by setting `__code__`, which also changed a function of set-up's that a variable had merely chosen. Now
the variable gets the new function, and only the epoch's own function inside a `partial` gets new code.

**Test.** `tests/training/test_edited_constants.py`.
