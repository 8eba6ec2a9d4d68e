# A test copied a machine's disk before the machine had stopped

**Found by** a run of all checks on a busy host (a model).

**How it showed.** 30 errors in `tests/independent`: `node.json.new` vanished under the copy.

**Cause.** SIGSTOP is only sent by the time that `kill` returns, and a thread finishes its system call first. `Cluster.copy_disk` had the same race.

**Fix.** Both wait until every thread has stopped. No limit, timing, workload or seed of a test changed.

**Test.** `tests/independent/test_check.py`, which had failed by chance.
