# Early stopping dropped XGBoost's categories

**Found by** an independent check that used Drumline as a nightly user would (a model).

**How it showed.** The best model took a scoring frame's own codes. On real flights the error was 127 where it should be 9.3.

**Cause.** XGBoost's slice of a model does not copy its categories.

**Fix.** They are copied through the model's JSON, which is made only for a model with categories. Models in earlier checkpoints
are whole, so they load rightly too.

**Test.** `tests/boosting/test_going_on.py`.
