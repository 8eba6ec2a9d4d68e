# A lazy import stopped train or its checkpoints

**Found by** an independent check of the trainers (a model).

**How it showed.** On Python 3.15, `train` could not pickle the function, or no checkpoint was saved.

**Cause.** Globals were read from their dict, where a lazy import is a proxy.

**Fix.** One that the function's code names is carried out first. Others are passed over.

**Test.** `tests/training/test_loop_variables.py`. It uses a plain import before Python 3.15.
