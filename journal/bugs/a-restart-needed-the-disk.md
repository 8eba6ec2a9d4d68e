# A restart needed the disk

**Who found it.** An independent check (a model) of 0.8.0.

**How it showed.** A gang trained on over a hung disk, but stood still at its next restart.

**Cause.** The members of a node took turns at fetching a checkpoint's blobs by a lock file on that disk.

**Fix.** They lock a byte of the store's arena, which lies in memory.

**Test.** `tests/faults/scenarios/test_hung_disks.py::test_a_gang_that_needs_no_disk_restarts_on_one_that_hangs`
