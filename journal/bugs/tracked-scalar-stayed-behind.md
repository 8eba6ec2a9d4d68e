# A tracked array of no dimensions kept its first value

**Found by** an independent check of the gang (a model).

**How it showed.** `bias = bias - g` trained to -20, and `load_checkpoint` gave 0.

**Cause.** NumPy makes a scalar of that difference, and a tracked name followed only objects of the same type.

**Fix.** It follows any array, tensor or number of the same shape, and saves it as the kind that was tracked. It costs nothing.

**Test.** `tests/training/test_edited_constants.py`.
