# The warden ended the actors of a reserved group

**Found by** an independent check of the warden (a model).

**How it showed.** A pause of the whole host for 6 s killed every actor of a `dl.reserve` group, with its state. No release had this bug.

**Cause.** The warden guarded every lease of a gang, and a group's leases are of that kind.

**Fix.** A lease says whether it belongs to a group, and such a lease is not guarded.

**Test.** `tests/faults/scenarios/test_woken_writers.py`: `test_a_groups_actors_outlive_a_pause_of_the_whole_host`.
