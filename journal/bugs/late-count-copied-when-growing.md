# A single worker's count was copied to all ranks

**Found by** an independent check of the gang (a model).

**How it showed.** After growth from one worker to two, a total that each rank added to between epochs had the first worker's rows
twice.

**Cause.** The new ranks were compared only after their first step.

**Fix.** Integers that were copied and that the first step left alone are listed in checkpoints, and compared at each epoch's end
until they change. One that has grown on every rank, by different amounts, stops the run by name. Putting off checkpoints until
that comparison was rejected, since most loops have such an integer. It costs a walk of the variables and one call in each epoch
while any is listed.

**Test.** It went with that fix, when [one rule](../sharing-slots.md) replaced the guessing.
