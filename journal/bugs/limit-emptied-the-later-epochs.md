# A resume lost the epochs that a limit had only emptied

**Found by** an independent check of the fixes to the training loop (a model).

**How it showed.** `if gang.step >= limit: break` stood only in the batch loop, so the remaining epochs ran with no step. A resume with a higher
limit returned the old result, or trained only the epochs that were added, without a word.

**Cause.** The state at a `break` was dropped when its epoch ended.

**Fix.** None. One was tried and undone: if the same `break`, above the uses of its batch, emptied the later epochs, the final checkpoint held the state at the
first. That gave the bits of one longer run, but it ran the ends of those epochs again, and no checkpoint rewinds a file. A log had their lines twice, unnoticed,
and a best model that was saved there failed the resumed run when it was read back. The other forms, such as a test that is last in the step, look like a cap on
one epoch's batches. A refusal would hit resumes that lose only part of an epoch and reach their limit.

**Test.** `test_a_limit_that_leaves_only_the_batch_loop_loses_no_rows_in_a_resume` in `tests/training/test_open_limit_bugs.py`, which is expected to fail.
