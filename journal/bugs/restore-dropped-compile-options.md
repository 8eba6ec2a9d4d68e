# A restore dropped the options of `torch.compile`

**Found by** an independent check of real training programs (a model).

**How it showed.** `dynamic=False` no longer held after a lost member, and 92 numbers differed.

**Cause.** The pickle of PyTorch's context changes once it has compiled, so it was saved by value. The copy lacked the hook that applies the options.

**Fix.** Each process keeps the context that its set-up made. It costs nothing.

**Test.** `test_a_restart_keeps_the_kind_of_kernel`.
