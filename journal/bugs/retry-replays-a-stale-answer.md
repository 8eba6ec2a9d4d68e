# A retry was told again that a checkpoint was missing

**Found by** an independent check of nightly work and retries (a model).

**How it showed.** A job that had failed for want of a checkpoint failed in every retry, though that had come since.
After a bad model was deleted, a retry was told that its name had no run, and trained from nothing.

**Cause.** The first answer to a name was replayed, even if it was empty or its run was gone.

**Fix.** A retry asks again if the run is deleted, or if there was none and the job keeps no later work. After a lost
machine, a deleted run raises `DataLostError`.

**Test.** `test_a_retry_finds_a_checkpoint_that_came_late` and
`test_a_retry_asks_again_for_a_name_whose_run_was_deleted` in `tests/training/test_retry_edits.py`.
