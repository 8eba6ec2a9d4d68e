# A replica repeats the line that its lost twin had just appended

**Found by** a review of the manual (a model).

**How it shows.** A member appends a line and is killed. Its replica takes over and appends that line again.

**Cause.** A replica's append is held until it leads. Nothing tells whether its twin had made that call.

**Tried, and not kept.** We restarted the gang, which compares the repeated lines with the file's, whenever the replica was held at an append as its twin was lost. On a cluster of three nodes that gave one line if the replica was level with its twin. If it lagged, and had yet to come to the append, it took over and the file had two. It also spends a restart, which replicas promise to save, so a run with `max_restarts=0` would fail where it now finishes. A whole fix needs the replica to know how far its twin's files had come, and was not built.

**Test.** `test_it_does_not_repeat_its_lost_twins_append`, which is expected to fail.
