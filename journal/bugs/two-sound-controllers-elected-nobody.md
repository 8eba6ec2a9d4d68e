# Two sound controllers elected nobody

**Found by** an independent check of suspected losses of checkpoints, records and backups (a model).

**How it showed.** A restarted controller stayed out while the others' link was down, or one's disk hung. A power cut undid a
promotion. A learner at a wrong address kept a replacement out, and a disk that was full for a while ended a controller or kept it
down.

**Cause.** Two running members were taken for a quorum. etcd writes how far its log is committed only with the next entry. Unknown
members were not seen, and failed starts counted for ever.

**Fix.** After 10 s without a leader, a member with its own files starts, and one with a stuck disk counts as absent. That takes
the same risk as going on without an absent one. A new voter appends an empty entry. Unknown learners are removed, and failed
starts and seals are tried again.
One case remains: a member that restarts gives up its seat before the new one can vote, so a loss or a hang of another just then leaves no quorum.

**Test.** `tests/control/test_records_rejoin.py` and `test_records_damage.py`.
