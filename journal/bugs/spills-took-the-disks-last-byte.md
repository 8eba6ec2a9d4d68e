# Spills took the disk's last byte, and ended the controller beside them

**Found** by an independent check (a model) of clients' records under faults.

**Seen.** With no fault, a job's small objects filled a disk that a controller shared. It could not write its records, so no leader told the nodes to free the job's spills, and the cluster stayed down.

**Cause.** A spill stopped only at `ENOSPC`.

**Fix.** Every spill leaves a thirty-second of the disk, up to 256 MiB. The check is made before the write and after it, since several processes spill at once. A job that fitted with less than that to spare now needs that much more.

**Test.** `tests/node/store/test_disk_room.py`.
