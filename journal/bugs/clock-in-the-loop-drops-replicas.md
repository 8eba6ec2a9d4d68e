# A branch on the clock looked like lost state

**How it showed.** A loop that reset its list of losses once a second got no replicas and no replacement: "new members got other values".

**Cause.** A variable counts as a timing if two tries of a new copy differ in it. Both tries took the branch at the same step, and the twin at another. So the list was equal in the tries.

**Fix.** The digest of a variable that an `if` assigns or clears also covers the floats that this `if` tests. If one of those differs between the tries, so does the variable.
We had thought this wrong, since such a variable may reach the model later. But then the clock decides the model in a run without copies too, and replicas still compare every sum.
What a branch changes through another call is still compared, since the bytecode does not show that `model.save()` leaves the model alone.

An independent check (a model) found that argument false for a branch that always goes one way: `if elapsed < limit` around the step excused all that the step assigns.
Now the branch must also reset the float that it tests, and hold no loop.

**Still open.** A branch in a helper is not read. We tried the same rule on the attributes of `self` in the methods of the loop's objects, which made the expected failure pass. But it then excused a model's weights for a branch in a method that never ran, if a clock set the tested attribute elsewhere. That could hide lost state, which is worse than a missing replica, so it was not kept.

**Tests.** `tests/training/test_whole_state.py` and `test_open_copy_bugs.py`.
