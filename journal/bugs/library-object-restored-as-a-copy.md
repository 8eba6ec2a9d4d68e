# A library's object came back as a copy

**Found by** an independent check of PyTorch programs and notebooks (a model).

**How it showed.** After a restart, DDP's PowerSGD hook began its count and its error feedback again. A `Namespace` parted from
its `vars()`.

**Cause.** A changed object of a library was restored as a new one, while native code kept the one that set-up had made.

**Fix.** An instance whose pickle is only a state is emptied and given that state, as unpickling would. Objects with a
`__reduce__` of their own still come back as copies. It costs nothing.

**Test.** `tests/training/test_ddp_habits.py`.
