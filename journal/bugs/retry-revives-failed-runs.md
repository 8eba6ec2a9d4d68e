# A retry revived runs that it never came back to

**Found by** an independent check of the operator's tools (a model).

**How it showed.** After a retry was accepted, a name gave a run that had diverged, as if it were running. A key whose
finished run had been deleted failed in every retry.

**Cause.** The controller reopened all of a job's failed runs at once, and forgot deleted runs only if they had failed.

**Fix.** A failed run is reopened when a call of the retry opens it. A deleted run is forgotten whatever its end.

**Test.** `test_a_failed_run_stays_failed_until_the_retry_comes_back_to_it` and
`test_a_finished_run_whose_checkpoint_was_deleted_is_begun_anew` in `tests/control/test_keys.py`.
