# Equal runs with two threads had other bits

**Found by** an independent check of clients and connectors (a model).

**How it showed.** With `slots_per_worker=2` and no fault, one rank's first Adam step now and then differed.

**Cause.** By the check's control, MKL's first vector call races when two threads make it. MKL's code was not read.

**Fix.** A member takes the root of one number when it imports PyTorch. It costs nothing.

**Test.** `tests/training/test_libraries_repeat.py` checks only that the call is made, since the race cannot be forced.
