# A slow node on one host is not always replaced

**Found by** a check of replacing slow nodes (a model).

**How it showed.** A node shared one core with a busy loop, and a gang with short steps stayed on it.

**Cause.** A member that waits for a core inside a collective call counts that time as a wait for its peers.

**Fix.** None has been tried. The kernel's count of a thread's waits for a core could be added to its own time, but may make sound nodes of a busy host look slow.

**Test.** `tests/training/test_open_copy_bugs.py`: `test_a_node_that_shares_one_core_with_a_busy_loop_is_noticed`, which is expected to fail.
