# Lightning scored untrained weights under init_from

**Found by** an independent check of the trainers (a model).

**How it showed.** `validate` before `fit` gave a loss of 2.55 for 0.00003.

**Cause.** Only `fit` filled the module.

**Fix.** The strategy fills it before any loop, unless a `ckpt_path` is given or it is tracked already.

**Test.** `tests/training/test_lightning_going_on.py`.
