# A heartbeat passed for the end of a node's members

**Found by** an independent check (a model) of [the last fix](gang-began-beside-a-silent-member.md).

**Symptom.** A successor could run the user's code beside an old member or actor.

**Cause.** The leader kept one mark for each node: that it had been asked for a sign of life. Five things cleared or outweighed it that say nothing of a member: a heartbeat or pulse after 5 s, the answer to an earlier order,
a refusal, a new registration, and for a group, 5 s alone. A job's next group is also another run, so it knew of no old place at all. Nor did a run that resumed another's checkpoint.

**Fix.** The leader notes each ended lease with the number of the last order that it had sent. Only the node's obeying a later order clears that, or its death and the end of its lease. The notes are by run, and for groups by job.
A node's report gives a new leader the same notes. The node kills a member's descendants before it answers, where it used to wait for the member to be gone.

**Cost.** A group that follows another waits for one round trip, and holds no slot meanwhile.

**Tests.** The last three in `tests/control/test_early_start.py`.
