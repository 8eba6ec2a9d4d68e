# A static graph with a sparse table hung

**Found by** an independent check of PyTorch programs and notebooks (a model).

**How it showed.** Every rank waited in its first backward pass.

**Cause.** Sparse buckets were held for the last one. In a static graph's first step, the reducer waits for them without marking
any as the last.

**Fix.** A static graph's buckets are never held, so each of its tables has an exchange to itself.

**Test.** `tests/training/test_ddp_habits.py`.
