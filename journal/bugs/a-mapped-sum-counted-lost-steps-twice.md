# A sum in a mapped file counted lost steps twice

**Found by** an independent check (a model) of the fixes to 0.6.0's saved state.

**How it showed.** Each rank added to a mapped file at each epoch's end. After a restart the run finished with 480 for 320. A loop that only wrote results was stopped, if its lost steps had reached the next epoch.

**Cause.** Only the first repeated step was checked, and whether it changed the file says neither that the loop reads it nor that it does not.

**Fix.** The bytecode decides whether the loop can read the array. It cannot if only local variables hold it, and each use of those is `array[...] = value`. For any other array, the checkpoint keeps a digest. If a restart finds other contents or no digest, the file must not change again. That is checked after the first step, and before each snapshot and the result. A refusal at once would have ended loops whose input another writer had updated.

It costs a read of such a file at each snapshot. A sound loop is refused if it writes through a helper or an attribute, or reads the array anywhere in its function. A loop that reads what lost steps wrote, and never changes the file again, is still missed, so [a watch of reads replaced this](a-lost-mark-in-a-mapped-file-skipped-work.md).

**Test.** `tests/training/test_kinds_of_memory.py`.
