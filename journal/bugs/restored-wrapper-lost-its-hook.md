# A DDP wrapper that the loop had made lost its hook

**Found by** an independent check of real training programs (a model).

**How it showed.** After a restart or a resume, short batches counted equally, and weights differed by 0.004.

**Cause.** PyTorch's pickle of the wrapper lists its hook, but makes a reducer without it.

**Fix.** Before a wrapper's first pass in a process, a reducer without a hook gets the listed one.

**Test.** `test_a_wrapper_that_the_loop_made_keeps_its_hook`.
