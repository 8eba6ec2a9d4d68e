# A sharded optimiser lost its state with other workers

**Found by** following a lead of an independent check (a model).

**How it showed.** The resume was refused for PyTorch's internal names. With each refusal's advice followed, it ran, and Adam had lost the moments of all parameters but rank 0's.

**Cause.** Every new rank gets old rank 0's state, and a `ZeroRedundancyOptimizer` keeps another part on each.

**Fix.** Such an optimiser is refused by name after a change of size, as tracked state of each rank is.

**Test.** `tests/training/test_torch_resumes.py`.
