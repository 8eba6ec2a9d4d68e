# A stream of new actors starved a gang

**Found by** an independent check of a recorded history of jobs under faults (a model).

**How it showed.** A job of priority -10 made short-lived actors from three threads. A gang of priority 10 was still
queued after 90 s.

**Cause.** A waiting gang held back only other gangs, so each freed slot went to the next actor.

**Fix.** While the gang would fit once young actors end, other jobs get no new actors with slots. An actor [stops
counting as young](../holding-back.md), so a job that needs a second actor before it ends its first only waits a while.
That alone let pairs of actors through, since the next was asked for just before the old ones ended. So a new actor waits 1 s even then.

**Test.** `tests/control/test_liveness.py`: `test_overlapping_actors_do_not_starve_a_gang`.
