# A resume kept a layer frozen

**Found by** an independent check that used Drumline as a nightly user would (a model).

**How it showed.** A layer stayed frozen although the line that froze it had been removed.

**Cause.** `requires_grad` was always restored.

**Fix.** It comes from set-up unless the loop changed it. It costs nothing.

**Test.** `tests/training/test_edited_constants.py`.
