# A requeued job did its finished work again

**Found by** an independent check of the launchers (a model).

**How it showed.** After a requeue, a table had a day's rows twice, and a model had a night twice, in jobs that ended as `COMPLETED`. A job
that trained on its own written rows could not resume. A `dl.once` that 0.5.0 had recorded ran again on a rebuilt cluster.

**Cause.** A job's random id and its log lived only in the controller's records, and a requeue has a new cluster.

**Fix.** [The log is kept in the backup](../job-logs-in-the-backup.md), which has the costs. The check's scripts showed the bug before the
fix. The tests were written with it.

**Test.** `tests/backup/test_job_logs.py`, and `tests/cli/test_slurm.py`:
`test_a_night_that_is_requeued_at_each_stage_gives_the_results_of_a_clean_one`.
