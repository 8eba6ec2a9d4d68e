# The backup kept or copied the wrong run first

**Found by** a second independent check of the operator's tools (a model).

**How it showed.** A rebuilt cluster deleted a running run's only copy, since a newer run of its name had finished. A cluster that
was lost during its first copies left only a name's older run.

**Cause.** A run that was going is adopted as failed, and runs were copied oldest first.

**Fix.** Such a run stays until its name has finished on the new cluster. The newest is copied first, and `up` names what the
backup does not yet hold.

**Test.** `tests/backup/test_evidence.py`: `test_a_run_that_was_cut_short_stays_until_its_name_has_finished_on_the_new_cluster`
and the next.
