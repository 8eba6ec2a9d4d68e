# A saved tensor could not be resized

**Found by** an independent check of the gang (a model).

**How it showed.** Quantisation-aware training failed in its first step.

**Cause.** Digests and snapshots called `numpy()`, after which PyTorch never resizes that storage.

**Fix.** They read the bytes by their address. The digests are the same.

**Test.** `tests/training/test_unusual_state.py`.
