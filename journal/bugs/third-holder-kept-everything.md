# The third holder kept every checkpoint

**Found by** an independent check of the controller, nodes and stores (a model).

**How it showed.** With quick commits and no fault, one node held 144 checkpoints within 15 s.

**Cause.** It was spared from pruning until it had the newest, which it never did.

**Fix.** It is pruned down to the newest that it has, which still lets the next copy share its parts.

**Test.** `tests/control/test_copies.py`: `test_a_third_holder_that_never_catches_up_keeps_only_its_newest`.
