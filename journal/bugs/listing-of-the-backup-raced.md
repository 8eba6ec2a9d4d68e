# A busy job made the backup's listing fail

**Found by** an independent check with a recorded history (a model).

**How it showed.** `events` had "backup failed" with no fault.

**Cause.** A part of a job's log was renamed between the listing of its folder and the reading of its size.

**Fix.** The folder is listed again.

**Test.** `tests/backup/test_job_logs.py`: `test_a_part_that_goes_while_the_backup_is_listed_fails_no_listing`.
