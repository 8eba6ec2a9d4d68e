# Early stopping compared scores of different rows

**Found by** an independent check that used Drumline as a nightly user would (a model).

**How it showed.** A resume with other validation rows stopped early and returned the old model, although every round improved.

**Cause.** The best scores were cleared only at step 0.

**Fix.** The state holds a checksum of the evaluated labels, which does not depend on the gang's size. If it differs, the best
scores are cleared. Rows with the same labels and other features are not noticed.

**Test.** `tests/boosting/test_going_on.py`.
