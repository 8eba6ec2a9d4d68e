# One rolled-back disk and one cut link lost records

**Found by** an independent check (a model). With the link between the leader and one follower cut, the other follower came back from a snapshot. It voted for the one that lagged, and a finished job was forgotten.

**Cause.** Beside two members that run and elect nobody, the third started after 10 s. All three then ran, so Raft was free to choose the shorter log.

**Fix.** If one of the two has the longest log, the third first has the other stand aside, until it votes itself or 20 s have passed. After that time the longest log counts as absent, as a stopped controller does.

**Test.** `test_a_member_that_may_have_forgotten_does_not_vote_beside_one_that_lags` in `tests/faults/scenarios/test_controllers_links.py`.
