# A compiled function's 65th shape ended the run

**Found by** an independent check of [an earlier fix](compiled-kernel-went-by-history.md) (a model).

**How it showed.** A model with inputs of varying length failed with PyTorch's error for too many kernels.

**Cause.** Past its limit PyTorch runs new shapes uncompiled, and which those are goes by the process's history. So the limit had been made an error.

**Fix.** Checkpoints hold the first 64 shapes of each function's arguments. Those get kernels and all others run uncompiled, in any process, with a warning that advises `dynamic=True`. No limit at all would have compiled for seconds in every step.

Numbers among the arguments, and shapes that arise within the function, are not seen there, and `fullgraph=True` forbids running uncompiled. They still end the run with that advice, now at 256 kernels.

**Test.** `tests/training/test_torch_compile.py`.
