# Gradients for each row ended a run, or misweigh its short batch

**Found by** an independent check of the trainers' fixes (a model).

**How it showed.** A loop that accumulated a short batch, and called `autograd.grad` under `torch.vmap`, failed with "your tensor may have escaped". 0.6.0 ran it. With `is_grads_batched=True`, a loop that added the rows' mean to `.grad` was 0.04 off, silently, as in 0.6.0.

**Cause.** Results of `autograd.grad` are kept to see how the loop adds them, and one under `vmap` must not outlast that call. Results with a leading dimension are passed over, so they count by the rank's rows.

**Fix.** Results under `vmap` are passed over too. That costs nothing.

**Still open.** Both kinds give a short batch the wrong weight if the loop adds up the batches' means. We tried keeping each row's result by itself. That made this exact for `is_grads_batched`, but a sum of clipped rows that is divided by the rank's rows, which is exact today, was then 0.02 off. Clipping is the usual reason to want such gradients, so it was not kept, as [with `torch.func`](torch-func-misweighed-a-short-batch.md).

**Test.** `test_gradients_for_each_row`, whose cases `added` are expected to fail.
