# XGBoost and LightGBM stayed connected after `train`

**Found by** an independent check of the trainers as their users call them (a model).

**How it showed.** Below Drumline's `train`, a `DMatrix` on rank 0 alone hung the run. A model that each rank fitted to its own rows there was silently grown from all ranks' rows, with up to three times the error.

**Cause.** Each library has one connection for all of its calls, and nothing closed it.

**Fix.** `train` disconnects the library before it returns, at the cost of one barrier for XGBoost. `booster.eval` below the call now covers one rank's rows, unless every rank calls `drumline.xgboost.connect` again. The first try failed because XGBoost calls its own port at 127.0.0.1 as it leaves, which the tunnel did not know. XGBoost stays connected if `train` raises, since the other ranks may not be leaving.

**Test.** `tests/boosting/test_after_training.py`.
