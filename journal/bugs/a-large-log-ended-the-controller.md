# A large log ended the controller at every start

**Who found it.** Two independent checks (models), of the limits of size and of the operator's tools.

**How it showed.** On a cluster with a backup, five steps that each returned 60 MiB, or a sweep of 30 calls over 152,000 files, ended the controller with "a message is over the limit". It ended again at each start.

**Cause.** A job's whole log was encoded for each note, and went to the backup's agent as one message whenever it was written anew. The error of sending arose outside the guard that fails only the guilty job.

**Fix.** A log travels and is stored in pieces of 8 MiB, in both directions, and only changed records are encoded. A reply that cannot be sent becomes a refusal. A record that is too large raises where it is saved, so it fails its own job. A job may store 1 GiB in all. A log is written anew less often as it grows, which had been quadratic.

**Test.** `tests/backup/test_bounds.py`.
