# Failed starts used up a program's restarts

**Found by** an independent check of a recorded history (a model).

**How it showed.** The nodes' disks were full for 25 s, and the program's node was killed meanwhile. The job failed after 11 s.

**Cause.** Each start that failed took a second, and counted as one of the ten restarts.

**Fix.** A program that never ran spends none. Such starts are spaced out to 10 s, and the job fails after 300 s of them, as it does without a node. A cause that never passes now takes that long to end the job.

**Test.** `test_a_program_that_no_node_can_start_waits_as_for_a_lost_node` in `tests/control/test_lost_connections.py`.
