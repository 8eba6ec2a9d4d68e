# DDP failed on parameters that were frozen after wrapping

**Found by** an independent check of PyTorch programs and notebooks (a model).

**How it showed.** A GAN whose critic was frozen in the first step ended in an internal assertion.

**Cause.** The reducer was prepared from the parameters that were trainable in the first forward pass, not those that it was built
with.

**Fix.** Their flags are put as they were at the wrapping for that moment. It costs nothing.

**Test.** `tests/training/test_ddp_habits.py`.
