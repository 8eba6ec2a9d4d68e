# A broadcast set had another order on the root

**Found by** an independent check of the gang (a model).

**How it showed.** Enumerating a broadcast set of words gave other codes on rank 0.

**Cause.** The root keeps its own object, and unpickling lays a set out anew.

**Fix.** The layouts travel with the pickle, as in checkpoints. Giving the root a copy was rejected, since it would part a model
from its optimiser.

**Test.** `tests/training/test_unusual_state.py`.
