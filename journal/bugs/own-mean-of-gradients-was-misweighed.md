# A loop's own mean of `autograd.grad`'s results was misweighed

**Found** while extending [an earlier fix](debts-went-by-the-gangs-count.md) to `torch.func.grad`.

**How it showed.** A loop added up each batch's gradient times its rows in a variable, and assigned their mean to `.grad`. With a short batch among them, the gang's mean was 3.5% off.

**Cause.** Any call of `autograd.grad` counted as accumulating, so the ranks got equal weights. But its results had never been in `.grad`, and had no debt to make up for that.

**Fix.** Such a call counts only if a parameter's `.grad` has changed by the end of its batch. Other gradients count by the rank's rows, as in 0.6.0. That costs two sums over the gradients in each such batch.

**What is left.** A loop that adds its batches' gradients in a variable without weighing them by rows gives a short batch the wrong weight. Drumline sees only the final tensor, which could as well be the right mean.

**Test.** `test_a_mean_over_rows_that_the_loop_keeps_by_itself_counts_by_its_rows`. What is left is expected to fail in `tests/training/test_open_trainer_bugs.py`.
