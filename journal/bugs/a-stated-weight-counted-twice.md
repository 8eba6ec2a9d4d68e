# `mean_by` and `weight=` together counted twice

**Found by** an independent check of the fixes (a model).

**How it showed.** With both, a rank counted by the square of its weight, with no error.

**Cause.** Nothing told the averaging what `mean_by` had counted on.

**Fix.** An averaging that is given another weight than that raises.

**Test.** `test_a_weight_is_not_applied_twice` in `tests/training/test_stated_means.py`.
