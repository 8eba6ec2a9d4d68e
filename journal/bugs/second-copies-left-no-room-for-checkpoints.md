# Second copies left no room for checkpoints

**Found** by an independent check (a model) of the path of a row.

**Seen.** With replicas, a model of 24 MiB went unsaved for 150 steps, or the run never ended.

**Cause.** Second copies filled each disk down to a tenth, and only the object store ever said that a disk was full.

**Fix.** A node's reserve also has its largest checkpoint. A refused checkpoint has the jobs [make room](../account-of-room.md) for as long as that could help, up to 20 s.

**Test.** `tests/node/store/test_disk_room.py`.
