# A task's result was given up while its node was only paused

**How it showed.** A result was asked for while its node was paused. Its task could not give the same bytes again, so `get` raised `DataLostError`, also after the node was back.

**Cause.** The failure of the second run replaced the record of the first result, and the stored copy was queued for deletion. A reader that could not reach the holder deleted it even before the second run. A value from `put` was given up after three failed reads.

**Fix.** The old result stays listed until a new one has replaced it. If none can, its readers wait for the holder, for the 300 s that a job waits for any absent node. A store whose port refuses connections has ended, so a killed node still gives the error at once.

**Test.** `test_a_value_that_is_asked_for_during_its_nodes_pause_comes_afterwards` in `tests/runtime/test_keeping_values.py`.
