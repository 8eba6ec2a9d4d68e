# A lost result that holds a tensor is never made again

**Found by** an independent check of recorded histories (a model).

**How it showed.** A task returned a PyTorch tensor, and its node was lost. Reading it raised `DataLostError`, saying that the task gave a different value. The numbers were equal.

**Cause.** Results are compared by their pickles, and PyTorch's holds the storage's address in memory.

**Fix.** None has been tried. Tensors would have to be pickled by value, in results only, since other pickles identify saved runs.

**Test.** `tests/runtime/test_keeping_values.py::test_equal_tensors_have_equal_digests`, which is expected to fail.
