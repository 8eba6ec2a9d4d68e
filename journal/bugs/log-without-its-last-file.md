# A job's log that had lost its last file passed for whole

**Found by** the log's author (a model), while writing it.

**How it showed.** With the newest file in the backup's `jobs/KEY` removed, a retry on a new cluster lacked the last call, and would repeat it.

**Cause.** Parts are numbered, so a gap showed. Nothing said how many there were.

**Fix.** Each write ends with a part that has no changes. Any one file that is lost is then either harmless or leaves a gap, which is refused.
The format is the same. It costs a second small write for each recorded call. A backup that loses both files has the bytes of an earlier
backup, which nothing in it can show: see [the copy that vanishes whole](backup-copy-vanishes-whole.md).

**Test.** `tests/backup/test_job_logs.py`: `test_a_log_that_has_lost_any_one_file_gives_all_its_notes_or_is_refused`.
