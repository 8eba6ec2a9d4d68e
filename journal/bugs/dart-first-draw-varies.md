# One seed gave two DART models

**Found by** an independent check of the boosting fixes (a model).

**How it showed.** LightGBM's DART with an objective of the user's gave different models from run to run, and two workers often ended with different trees.

**Cause.** LightGBM never sets the flag that decides whether the first read of the predictions takes a draw.

**Fix.** That read is made before the first round, and the generator is then reset. It costs one read.

**Test.** `test_lightgbms_dart_does_not_depend_on_fresh_memory` in `tests/boosting/test_random_draws.py`.
