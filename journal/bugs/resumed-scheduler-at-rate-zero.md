# A longer run trained at a rate of 0

**Found by** an independent check that used Drumline as a nightly user would (a model).

**How it showed.** With `CosineAnnealingLR(T_max=max_epochs)`, a resume from 3 epochs to 20 changed no weight.

**Cause.** `T_max` took its new value, the rate of 0 was restored, and the scheduler computes each rate from the last.

**Fix.** A scheduler whose constants have changed is stepped again from its start, so the run has the rates of one long run. That
is done only if the same gives the saved rate with the old constants. Otherwise the resume is refused. Restoring the whole
`state_dict`, as Lightning does, was rejected: it ignores the edit, and makes `OneCycleLR` raise. Such a resume takes two
scheduler steps for each saved one. Checkpoints of 0.4.0 lack the old constants. There the old length is worked out from the
saved rate, and counts only if stepping with it gives that rate. A `LambdaLR`'s rate is computed again, unless the loop has set it or
changed what its function refers to.

**Test.** `tests/training/test_edited_constants.py`.
