# One lost machine ended a job that had room

**Found** by an independent check (a model) of recovery on tight disks.

**Seen.** The lost node held 42 MiB, and the others had 209 MiB free. The job read 75% of its input again, and ended with `OutOfSpaceError`.

**Cause.** The nodes had dropped the scan to hold the rows. The repair needed all of it stored at one moment, though it read a twelfth.

**Fix.** Dropped maps are [made again with only the buckets that are read](../account-of-room.md#options-for-a-repair-that-does-not-fit).

**Tests.** `tests/data/engine/test_trimmed_maps.py`, and `tests/simulation/test_tight_disks.py`.
