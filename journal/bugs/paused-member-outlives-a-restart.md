# A paused member outlived a restart that had another cause

**Found by** an independent check of the warden (a model).

**How it showed.** Rank 0's node was paused, and rank 1 died before that node had been declared dead. The new generation saved its file 2.3 s after
the pause. The old member then woke and replaced it.

**Cause.** The first version of [the warden's fix](../wardens.md) held a generation back only from the moment of a death by silence.

**Fix.** An abort asks each of the generation's nodes to answer the order that ends its members, and the next generation waits for those answers. A
node that gives none falls silent, and its lease is waited out. A restart takes one more round trip.
Waiting before the gang joined the queue failed: a test of a controller that dies in mid-reservation then saw no reservation. The queue now waits before it grants.

**Test.** `tests/faults/scenarios/test_woken_writers.py`: `test_it_has_ended_though_the_gang_restarts_for_another_cause`.
