# A full zone stopped all saving

**How it showed.** With two zones, and every disk of one full, no checkpoint was saved and the run failed at its end.

**Cause.** A zone counted while it had a live node.

**Fix.** A commit names the nodes that refused it for lack of room. For a minute the leader does not wait for a zone that has only such nodes, as it does not for a lost one. The writer tries that zone first each time, and the run warns once.
Free space in heartbeats was rejected: it lags, and quotas hide from it.

**Test.** `tests/control/test_zones.py`, and the last test of `tests/faults/scenarios/test_spill_disks.py`.
