# A replica that had just drawn level was dropped as behind

**Found by** `test_replicas_last_through_epochs_and_take_over[lightning]`, on a loaded machine.

**How it showed.** A replica was ready and "fell behind" in the same second. Its node was then shunned, so the next loss restarted the gang.

**Cause.** Level is judged in calls, and behind in seconds. A trace showed the gang standing still for 1.5 s while a team handed over its state. A replica that draws level meanwhile lacks only a call or two, but those are over a second old. The run that failed was not traced, and the test below gives the same two events.

**Fix.** Its lag in seconds counts from when it is ready.

**Test.** `test_a_replica_that_draws_level_while_the_gang_stands_still_is_not_behind`.
