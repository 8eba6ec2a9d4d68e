# A job repeated its append on confirmed records

**Found by** an independent check with a recorded history (a model).

**How it showed.** A copy of a lone controller's folder from the middle of a job was put back. After `confirm-records`, the job appended its
rows again, repeated its `dl.once`, and exited with 0.

**Cause.** The operator's word to give up newer checkpoints was also taken for leave to repeat calls. The backup's newer log was overwritten.

**Fix.** When a node has counted more calls than the records, every unfinished job is marked. A marked program may run on, but never starts
again. A retry takes its log from the backup, or is refused. The count does not say whose call is missing, so jobs that lack none pay too.
A program that runs on and records another call replaces the backup's log with a marked one, and then cannot be retried.

If every disk goes back to a snapshot, no node knows more. So a log is now read before it is written anew, and one with a call that the
records lack marks and fails its job. Without a key and a backup, nothing is left that could show it.

**Test.** `tests/control/test_doubted_records.py`: `test_a_confirmation_starts_no_job_whose_calls_may_be_missing`.
`tests/backup/test_job_logs.py`: `test_a_retry_on_old_records_takes_the_calls_that_they_lack_from_the_backup`, and the one after it.
