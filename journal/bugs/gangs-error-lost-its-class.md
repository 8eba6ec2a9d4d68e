# An exception from a gang lost its class

**Found by** a review of 0.5.0 (a model). `raise optuna.TrialPruned()` in `fn` ended the whole study.

**Cause.** A member sent only the text of its exception.

**Fix.** It sends the pickle that a task sends, and the run's record keeps it for a program that starts again. The error gets the user's class only as it
leaves `train`. Inside the driver, a `TimeoutError` or a `DataLostError` of the user's would have been taken for Drumline's own.

**Test.** `tests/training/test_error_classes.py`.
