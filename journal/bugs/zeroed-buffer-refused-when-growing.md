# One worker with a buffer could not be joined by more

**Found by** a tester of the fixes to the training loop (a model).

**How it showed.** A sum that was zeroed in place and filled over several steps was refused from one worker to two, but not from
two to three.

**Cause.** What differed after the new ranks' first step was poisoned then, in the middle of its use.

**Fix.** The ranks tell the driver what differs, and the gang starts again with that poisoned before its first step, as for any
other size. That replaces the exceptions for resets and replaced gradients. It costs one more generation.

**Test.** It went with that fix, when [one rule](../sharing-slots.md) replaced the guessing.
