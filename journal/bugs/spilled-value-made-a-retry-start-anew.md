# A retry began a run anew because a stored value had spilled

**Found by** an independent check of a recorded history (a model).

**How it showed.** `fn` called `dl.get` on a value that had spilled to disk. The job's retry went from saved step 248 to step 0, and said that the spill file had changed.

**Cause.** A member counted every file that it opened as the run's input, and a spill file goes with its job.

**Fix.** The store's own reads of spill files do not count. The value still counts through its ref. It costs nothing.

**Test.** `test_a_spilled_value_that_fn_reads_is_no_file_of_its_run` in `tests/training/test_unseen_reads.py`.
