# Lightning's warm start replaced constants, and other models

**Found by** an independent check of real training programs (a model).

**How it showed.** Tonight's means and class weights became last night's. A model that was scored before `fit` was overwritten, and got a loss of 1.99 for 0.14.

**Cause.** The module is filled before it is tracked, without the checks of `track`, and so was any module that came first.

**Fix.** That filling has the same checks, and refuses a second module. When a module is scored it cannot be known whether it is the one that will be fitted, so the first cannot be left alone. The refusal says to track the one to fit first, and the score is then right. The run records the figures from before the filling: an independent check (a model) found that a frozen, learnt buffer was otherwise refused on the third night.

**Test.** The last tests in `tests/training/test_trainers_restores.py`.
