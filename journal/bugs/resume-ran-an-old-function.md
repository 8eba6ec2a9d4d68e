# A resume ran the old code of a function above the batch loop

**Found by** an independent check of the gang (a model).

**How it showed.** An edited `lambda` kept its old code until the epoch ended.

**Cause.** A function's mark left out its code.

**Fix.** The mark covers the code, and the restored function gets the new one. It costs nothing.

**Test.** `tests/training/test_edited_constants.py`.
