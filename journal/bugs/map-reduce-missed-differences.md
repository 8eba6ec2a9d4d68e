# `map_reduce` missed state that differed by rank

**Found by** independent checks of the gang and of the manual's limits (models).

**How it showed.** A `UInt32` maximum, and class weights that each rank set after an epoch, made the sum depend on who computed a
piece.

**Cause.** Only three NumPy types counted as numbers, and arrays were checked only in the first calls and one in 1,021.

**Fix.** Every scalar and array of no dimensions is compared in each call, also in slots and named tuples. The full check also
runs in each epoch's first call, which costs about 4 to 20 pieces. An array that comes to differ in mid-epoch is noticed only at
the next check. Digesting arrays in each call was rejected, since scratch space and other processors would stop sound runs.

**Test.** `tests/training/test_unusual_state.py`.
