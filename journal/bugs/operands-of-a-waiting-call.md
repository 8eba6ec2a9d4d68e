# A restart lost the operands of a waiting call

**Found by** an independent check of the gang (a model).

**How it showed.** After one restart, `history["loss"].append(train_epoch(e))` lost an entry, and `w = update(w, next(batches))`
dropped the epoch's trained steps. Both ended with exit code 0.

**Cause.** The list and the old `w` lay on the frame's value stack. A restore set only variables, so the call went on with objects
from before it.

**Fix.** Operands are read from the value stack and carried as variables, named by a hash of the expression's bytecode. Their
places follow from the instructions' stack effects, which agreed with the compiler's stack sizes on about 2,700 functions of the
standard library under Python 3.11 to 3.14. A frame that waits in anything but a call, `for` or `yield from`, and an object under
construction, are obstacles. An edited expression, or one that 0.4.0 saved, is refused only if an operand would need restoring.
Calling every operand an obstacle was rejected, since that would save these common loops only once an epoch. The cost is one more
file that is specific to CPython.
At first, native methods such as a CSV writer's were saved too, and could not be loaded. They are now left out.

**Test.** `tests/training/test_operands.py`, and the `operand` loop and `appending` layout of `tests/training/loops`.
