# A rolled-back controller reached the same term again

**Found by** a check of the limits that the manual and the journal listed (a model).

**How it showed.** After its disk was put back to a snapshot, a run resumed from step 10 though step 50 was saved on nodes that
were away.

**Cause.** The nodes that returned had followed the lost history's leader, but its term had the same number.

**Fix.** Each term has a random id, which nodes keep. Another id for a recorded term puts the records in doubt. If no returning
node saw the lost history, nothing tells it from a restart, and that case remains.

**Test.** `tests/control/test_doubted_records.py`: the case `restart_the_controller`.
