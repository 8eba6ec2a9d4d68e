# A replica that had missed sums took over, and the gang hung

**Found by** an independent check of a recorded history of jobs under faults (a model).

**How it showed.** A replica's node stopped hearing two others, and a third node was lost. No step followed, `status`
said `running`, and `step_timeout` never fired.

**Cause.** After a lost link the other end was dropped first, which was the copy that had the sums. No relay keeps old
sums. The stall detector saw no stall when all ranks waited.

**Fix.** Each relay reports the call that it waits for. A copy that keeps waiting for a sum that others have long had is
dropped first, cannot take over, and restarts the gang after 6 s if it leads. Comparing the two copies' counts at the
takeover was rejected, since their reports are up to 0.2 s apart. Ranks that all wait now count as stalled.

**Test.** `tests/training/test_missed_sums.py`, and `tests/training/test_stalls.py`:
`test_ranks_that_all_wait_for_each_other_are_stalled_and_time_out`.
