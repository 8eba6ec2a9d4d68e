# A job went on beside its retry on another cluster

**Found by** the author of jobs' logs (a model).

**How it showed.** A key was submitted on a second cluster while its job ran on the first. Both went on with the call that was under way.

**Cause.** A cluster learnt of another's claim only when its job next recorded a call, which may be hours later.

**Fix.** A cluster lists the claims to each running job's key every 2 s, and ends the job if another has the key. A cluster that takes the
key of a job that the log shows as running waits for 10 s, and reads the log again. So a takeover is a cancel and a retry.

It costs that listing, and 10 s for the first retry after a cluster was lost.

**Open.** A first cluster that lives and cannot reach the backup still goes on until its next call. A lease was tried: the leader ended a job whose key it had not seen for 8 s.
That closed the case, but an outage of the backup of 15 s then failed a sound job, with no second cluster anywhere. The first cluster sees the same in both.
A longer lease only moves the line, and makes every retry of a lost cluster's job wait for as long.

**Test.** `tests/backup/test_job_logs.py`: `test_a_job_has_ended_before_another_cluster_goes_on_with_its_key`. The next, an expected failure, shows what is open.
