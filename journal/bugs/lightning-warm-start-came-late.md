# Lightning's callbacks saw the weights from before a warm start

**Found by** an independent check that used Drumline as a nightly user would (a model).

**How it showed.** A moving average that began in `on_train_start` started from noise, so a warm start ended at 0.55 where it
should be 3.

**Cause.** The module was filled only when it was tracked, just above the loop.

**Fix.** It is filled before `fit` as far as it is built, again where Lightning restores a `ckpt_path`, and when it is tracked
only if something was still missing. The weights are unpacked twice.

**Test.** `tests/training/test_lightning_going_on.py`.
