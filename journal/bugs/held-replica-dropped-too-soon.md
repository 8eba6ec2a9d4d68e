# A replica was dropped while its twin was still writing the file

**Found by** a run of all checks (a model).

**How it showed.** `test_lease.py` failed once. The replica was ended as it came to a write, before the leader had finished that write. The leader's
machine was then paused, and the gang had to restart.

**Cause.** A held replica goes once its twin has got a later sum. That was judged by each one's last periodic report, so a review between the two
reports of one round saw the twin ahead.

**Fix.** The report of a hold says how many sums the copy has got, and the twin must be past that. The test that failed is unchanged.

**Test.** `tests/training/test_held_replicas.py`.
