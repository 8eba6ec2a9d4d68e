# State that only a tensor's hook held was lost

**Found by** an independent check of PyTorch programs and notebooks (a model).

**How it showed.** Adam's moments started afresh in PyTorch's recipe for stepping in the backward pass.

**Cause.** The walk over carried state did not follow a tensor's hooks.

**Fix.** It follows them by their position. It costs nothing.

**Test.** `tests/training/test_ddp_habits.py`.
