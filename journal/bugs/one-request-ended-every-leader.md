# One gang's request ended each leader in turn

**Found by** an independent check (a model). A gang that shared slots asked whether it could spread. The leader died of a `TypeError`, the program repeated its request, and the next one died too. A gang that had waited over 300 s was started with no members.

**Cause.** `place` looked for room without the *troubled* nodes, and then left out the *crashing* ones. A program remembers a crashing node for longer than a leader does, so the two sets could differ, and the placement was empty. Any exception also ended the controller's process, with its etcd member.

**Fix.** `place` counts crashing nodes as troubled. An exception now ends only the term, and all that it had not written. Its last write names the job or request that was in hand (`control/blame.py`). The next leader fails that job, and refuses that request for 60 s. Catching the exception and going on was rejected, since half-made changes would survive.

It costs one election for each such bug, and a job that met a bug through no fault of its own fails too. An exception outside any request or placement still ends the process.

**Tests.** `tests/control/test_own_faults.py`, and the two tests of a crashing node that the leader has forgotten in `tests/control/test_trouble.py`.
