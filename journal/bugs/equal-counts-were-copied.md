# A resize copies a count that is the same on all ranks

**Found by** an independent check of the fixes to the training loop (a model).

**How it showed.** Each rank counted its rows for an epoch, and `all_gather` added them up at its end. A resume in mid-epoch with three workers for two gave 138 rows
of 120, without a word. 0.4.0 was wrong too.

**Cause.** Only values that differ between the old ranks count as a rank's own. With full batches these were equal, so an added rank got a copy.

**Fix.** None was tried, for lack of time. Such a count looks like a count of steps, which must be copied.

**Test.** `test_an_epochs_count_that_is_equal_on_all_ranks_survives_growing` in `tests/training/test_open_bugs.py`, which is expected to fail.
