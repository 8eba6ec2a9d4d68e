# An older backup undid a living cluster's finished step

**Who found it.** An independent check (a model) of the operator's tools.

**How it showed.** The backup was put back from before a rebuild. `sync` succeeded, and the retry ran a finished step again.

**Cause.** Any other cluster's claim was taken for a takeover, and its log replaced the job's own calls.

**Fix.** The log that a job has gone on from is no rival, and is written anew. A log of an earlier attempt, with nothing that the records lack, is not adopted.

**Test.** `test_a_backup_that_is_put_back_undoes_no_call_of_a_living_cluster` in `tests/backup/test_job_logs.py`.
