# A checkpoint was given out while its second copy was on its way

**Found by** `test_a_submitted_driver_wakes_beside_its_successor`, once in five whole runs.

**How it showed.** Step 200 was claimed, and the status then called step 100 the saved one.

**Cause.** Read from the code and rebuilt in the state machine, since the run's record was not kept. A commit with one known holder was given out after 10 s. [It is no longer called saved then](saved-with-no-known-holder.md), and a copy from a paused node can take that long.

**Fix.** A request waits while a copy is under way, for up to 120 s. A load or a restart can take that much longer. If no second copy can be made, the step is still given out while the status shows it as being saved.

**Test.** `test_a_commit_is_not_given_out_while_its_second_copy_is_on_its_way`. The test of a new leader expected the early answer, and now expects it once there are two holders.
