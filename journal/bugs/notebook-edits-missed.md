# A notebook's edits did not reach workers

**Found by** an independent check of notebooks and trainers (a model).

**How it showed.** With `%autoreload`, workers ran a module's old functions. A remote function also kept a helper whose
cell had been edited and run again.

**Cause.** IPython gives functions new code without importing anything, and a remote function was pickled once for a
session.

**Fix.** At the first call in each cell, a module whose functions have new code is read again, and a remote function is
pickled again.

**Test.** `tests/runtime/test_as_the_program.py`: the two tests that use `CELLS`.
