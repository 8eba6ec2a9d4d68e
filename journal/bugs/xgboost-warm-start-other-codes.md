# XGBoost added trees under other codes

**Found by** an independent check of the trainers (a model).

**How it showed.** A warm start on categories in another order had an error of 3.7 for 0.02. XGBoost alone does the same.

**Cause.** Nothing compared the rows' categories with the model's.

**Fix.** A difference is refused. The names are compared as bytes, since XGBoost 3.2 cuts accented ones inside a letter: a first version failed every restart on those. The user makes the matrix, so it cannot be coded again.

**Test.** `test_xgboost_adds_no_trees_under_other_codes` in `tests/boosting/test_going_on.py`.
