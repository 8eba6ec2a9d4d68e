# A job went on beside its retry on another cluster

**Found by** the author of jobs' logs (a model).

**How it showed.** A key was submitted on a second cluster while its job ran on the first. Both went on with the call that was under way.

**Cause.** A cluster learnt of another's claim only when its job next recorded a call, which may be hours later.

**Fix.** A cluster lists the claims to each running job's key every 2 s, and ends the job if another has the key. A cluster that takes the
key of a job that the log shows as running waits for 10 s, and reads the log again. So a takeover is a cancel and a retry.

It costs that listing, and 10 s for the first retry after a cluster was lost. A first cluster that lives and cannot reach the backup still
goes on until its next call. A lease would close that, but would end every keyed job in any outage of the backup, so it was not built.

**Test.** `tests/backup/test_job_logs.py`: `test_a_job_has_ended_before_another_cluster_goes_on_with_its_key`.
