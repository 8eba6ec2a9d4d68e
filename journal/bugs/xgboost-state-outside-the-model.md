# Two XGBoost settings could not restart

**Found by** an independent check of the trainers (a model).

**How it showed.** DART with an objective of the user's gave other bits after a kill, or ended the run. `lambdarank_unbiased` failed with XGBoost's own check.

**Cause.** The drops are drawn before XGBoost seeds the round, and no model holds the biases of the positions.

**Fix.** The first pair gets a seed for each round before the drops, so its trees differ from 0.4.0's. The second computes its saved rounds again, and compares them.

**Test.** `test_xgboost_restarts_to_the_same_bits` in `tests/boosting/test_random_draws.py`.
