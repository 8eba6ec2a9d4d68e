# An export to TorchScript ended a trained run

**Found by** an independent check of the trainers' fixes (a model).

**How it showed.** `model = model.to_torchscript()` below `fit` ended the run with `KeyError: 0`.

**Cause.** To see whether a followed variable now holds a wrapper, Drumline iterated over the module's `_modules`. TorchScript's mapping cannot be iterated.

**Fix.** It is asked for its keys.

**Test.** `test_code_below_lightnings_fit_leaves_the_trained_model_saved[export]`.
