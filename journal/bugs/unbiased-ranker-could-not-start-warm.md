# An unbiased ranker could not start from another run

**Found by** an independent check of the trainers (a model).

**How it showed.** With `lambdarank_unbiased` and `init_from`, XGBoost failed in its own check that the round is 0.

**Cause.** It begins the biases of the positions only in round 0. Drumline numbered the rounds after those of the first model.

**Fix.** With that setting the rounds are numbered from 0, as in `xgboost.train(xgb_model=...)`. A restart computes this run's saved rounds
again on top of the first model.

**Test.** `tests/boosting/test_random_draws.py` compares it with the library alone, also after a restart.
