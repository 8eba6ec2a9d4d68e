# A slice came back with other strides

**Found by** an independent check of the gang (a model).

**How it showed.** Carried eigenvectors gave other bits after a restart.

**Cause.** NumPy pickles a slice as a plain copy, with which products round differently.

**Fix.** It is laid out again in a block of its span, as overlapping arrays are. A slice with over 1 GiB of gaps is an obstacle.

**Test.** `tests/training/test_unusual_state.py`.
