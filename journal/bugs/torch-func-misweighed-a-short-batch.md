# Accumulated gradients of `torch.func` misweighed a short batch

**Found** as what [an earlier fix](debts-went-by-the-gangs-count.md) left.

**How it showed.** If a loop added such gradients to `.grad` over several batches, an epoch's short batch had the wrong weight.

**Cause.** `torch.func` does call `autograd.grad`, but with wrappers of detached views, which were not known for parameters.

**Open: a fix was undone.** Commit 9b94df82 took the wrappers off, let a view stand for the parameter that has its memory, and summed results under `vmap`. An independent check (a model) found that this broke loops that were exact before. A sum of clipped per-row gradients that is divided by the rank's rows, and a running mean in `.grad`, were both 8% off, silently. Clipped rows are no multiple of the summed result, so the division by rows went unseen, and a running mean has no such division. `make_fx` of `torch.func.grad` failed too. Those are the usual reasons to use `torch.func`, so the old bug is the rarer one.

Such gradients count by the rank's rows, like [those in a variable](own-mean-of-gradients-was-misweighed.md). That is right for any mean over the rank's rows.

**Test.** `test_a_mean_that_the_loop_makes_in_grad`. Its case `func-of batches` is expected to fail. Its cases `func-clipped` and `func-running` are what the fix broke.
