# Returned boosters lack their best round and score

**Found by** an independent check of the trainers as their users call them (a model).

**How it showed.** After early stopping, LightGBM's `best_iteration` is -1 and its `best_score` is empty. XGBoost's booster has neither, and its `eval` uses the default metric, under that metric's name. Predictions are right.

**Cause.** The booster is loaded from its trees, which end at the best round.

**Fix.** None, for lack of time. The saved state has the best loss, but not whether that is the score or its negative.

**Test.** `test_the_returned_booster_has_its_best_score`, which is expected to fail.
