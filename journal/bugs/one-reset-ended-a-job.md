# One reset, or a new leader, ended a healthy job or its actors

**Found by** an independent check of a recorded history of jobs under faults (a model).

**How it showed.** A reset between the program and the leader failed the job, or ended a submitted job's actors. So did
a change of leader while the program was busy for 10 s. Two other checks found the resets.

**Cause.** A closed connection ended its job and leases at once, and a new leader ended all leases that were not claimed
within 10 s.

**Fix.** A program has 10 s to attach again, and its leases wait for it. A new leader waits 120 s for a program that has
actors, and without limit for a submitted one. So a killed program's job now shows as running for 10 s, and
`resume=True` waits for that.

**Test.** `tests/control/test_lost_connections.py`.
