# After a restart, a snapshot waited for the program

**Found by** the fault test that stops each party of a commit in turn.

**How it showed.** With the program paused, a restarted gang stood still at its next snapshot.

**Cause.** The new repair of logs asked the program, at each snapshot, whether another rank had put a log right. Drumline's own digest of a file also counted as a read by the loop, which asks too.

**Fix.** A repair always makes the log's `.lost` file grow, and a snapshot asks only if it has. Drumline's own reads are not watched.

**Test.** `tests/faults/scenarios/test_commit.py`, unchanged.
