# A compiled function's 65th shape ended the run

**Found by** an independent check of [an earlier fix](compiled-kernel-went-by-history.md) (a model).

**How it showed.** A model with inputs of varying length failed with PyTorch's error for too many kernels.

**Cause.** Past its limit PyTorch runs new shapes uncompiled, and which those are goes by the process's history. So the limit had been made an error.

**Fix.** Checkpoints hold the first 64 shapes of each function's arguments. Those get kernels and all others run uncompiled, in any process, with a warning that advises `dynamic=True`. No limit at all would have compiled for seconds in every step.

Numbers among the arguments, and shapes that arise within the function, are not seen there, and `fullgraph=True` forbids running uncompiled. They still end the run with that advice, now at 256 kernels.

Two ways on were weighed, and neither was built. Counting numbers like shapes would stop compiling a function that ignores its number, as most ignore Lightning's `batch_idx`. Making a number dynamic after its 64th value needs every kernel dropped at a step that checkpoints record, and there was no time for that.

**Test.** `tests/training/test_torch_compile.py`. What is left is expected to fail in `tests/training/test_open_trainer_bugs.py`.
