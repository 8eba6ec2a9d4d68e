# Both copies of a rank appended to a log

**How it showed.** With `replicas=2`, a log that the copies shared had each line twice.

**Cause.** The file guard let a replica append, so that a loop with a log could have one.

**Fix.** That exception is gone, and a replica is held like any other copy. Ranks that append to a shared file have no replica, which costs a restart when their machine is lost.
Sending a replica's appends to `/dev/null` was rejected: the copies would have to change their open files at one agreed step, and a lost leader agrees to nothing.

**Test.** `test_a_log_has_each_line_once_with_replicas` in `tests/training/test_open_copy_bugs.py`.
