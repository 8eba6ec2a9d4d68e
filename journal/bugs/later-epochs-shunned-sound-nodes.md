# Later epochs shunned sound nodes

**Found** by an independent check (a model) of the path of a row.

**Seen.** On disks that were enough for two epochs, twelve ended with `OutOfSpaceError`, after two or three nodes had been shunned as unreadable.

**Cause.** The driver released blocks whose places the ranks already had for the next epoch. A rank's report lost the class of its error, so the missing objects counted against the store. The driver's own reads did the same.

**Fix.** All readers' failures go one way, with their class, and a missing object is nobody's fault. No block is released that a rank has been told of.

**Test.** `tests/data/engine/test_blame.py` and `tests/training/loader/test_prefetch.py`.
