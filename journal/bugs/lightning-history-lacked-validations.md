# The history lacked Lightning's validations

**Found by** an independent check that used Drumline as a nightly user would (a model).

**How it showed.** With four validations in an epoch, `result.metrics` had one. With one in two epochs, it repeated the stale
value.

**Cause.** Values were reported only at each epoch's end.

**Fix.** Each validation reports its own values, and the epoch's end leaves those out. It costs nothing.

**Test.** `tests/training/test_lightning_going_on.py`.
