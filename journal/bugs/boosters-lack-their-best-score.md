# Returned boosters lacked their best round and score

**Found by** an independent check of the trainers as their users call them (a model).

**How it showed.** After early stopping, LightGBM's `best_iteration` is -1 and its `best_score` is empty. XGBoost's booster has neither, and its `eval` uses the default metric, under that metric's name. Predictions are right.

**Cause.** The booster is loaded from its trees, which end at the best round.

**Fix.** The saved state also has all scores of the best rounds and of the last, and both `train` and `load_booster` set `best_iteration` and `best_score` as the library does. A best round that 0.6.0 ran has its number but no score, since that release did not save whether it kept the score or its negative.

**Still open: a fix was undone.** No saved model of XGBoost holds its `eval_metric`, so `train` set that on the returned booster. A whole CI run found that such a booster could not be pickled if a metric needs another parameter, as `quantile` does.

**Test.** `test_the_booster_has_the_librarys_best_round_and_score`. `test_xgboosts_booster_keeps_its_metrics` is expected to fail.
