# A total of floats lacked the ranks that had left

**Found by** an independent check of the limits that the manual listed (a model).

**How it showed.** After a gang shrank, a sum over the ranks was 6,013,483 for 7,998,000.

**Cause.** Every float that differs by rank was taken for an estimate.

**Fix.** A variable that set-up makes, that is only added to, and that its function passes to a summing `all_reduce` is refused as
an integer is. Refusing all floats would keep every loop with a running loss from shrinking. Adding the leavers' parts to the
others would spoil a mean over steps. So a total in a container or of one epoch, or one that another function adds to or sums, is still an estimate
that the program names. One of an epoch is how most loops report their loss, and refusing it would keep them from shrinking in mid-epoch.

Refusing attributes and keys too was tried and undone: a meter that `clear()` or a method resets in each epoch looks the same, and
its gang no longer shrank.

**Test.** It went with that fix, when [one rule](../sharing-slots.md) replaced the guessing.
