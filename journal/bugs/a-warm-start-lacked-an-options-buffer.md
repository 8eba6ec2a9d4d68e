# A warm start lacked an option's buffer

**Found by** an independent check (a model) of the fixes to 0.6.0's saved state.

**How it showed.** Under `init_from`, RMSprop with a new `momentum`, or Adam with a new `amsgrad`, raised `KeyError` in its first step.

**Cause.** The optimiser kept set-up's options, but PyTorch makes their buffers only for a parameter that has no state.

**Fix.** The missing buffers of `momentum`, `centered` and `amsgrad` are added as zeros, which PyTorch begins them with.

**Test.** `tests/training/test_edits_apply.py`.
