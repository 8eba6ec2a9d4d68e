# A lone replica's wrong number can go unnoticed

**Found by** [an independent check of copies](../independent-check-of-copies.md) (a model).

**How it showed.** A replica was made to send one wrong number while its twin was lost. The next copy began from its state, and agreed with it.

**Cause.** Only one process computed that step.

**Fix.** None is possible without computing the step again, from a checkpoint before the loss. That is the restart which replicas are promised to avoid. Until its next copy is ready, a rank is as exposed to a faulty machine as in a run without replicas.

A restart alone would not close it either. Each generation takes its first steps with one copy, and so does a gang whose spare slots another gang has taken.
The gang would have to stand still whenever a rank has one copy, or keep every sum since the last comparison for a new copy to replay, and wait for that at the end.

**Verdict.** A first independent check (a model) kept it among the known issues, since computing those steps again would notice it. A second made it a limit.
It takes a machine that computes wrongly, which the promises leave out. Replicas are there to save time, and no run without them could notice the same fault. Its test, which was expected to fail, went with the entry.
