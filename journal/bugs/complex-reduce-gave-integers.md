# `reduce` of complex tensors gave integers

**Found by** an independent check of PyTorch programs and notebooks (a model).

**How it showed.** 1.75+2j on two ranks added up to 2.

**Cause.** All that is not floating point was exchanged as integers.

**Fix.** Complex sums and means are exchanged as pairs of floats. It costs nothing.

**Test.** `tests/training/test_ddp_habits.py`.
