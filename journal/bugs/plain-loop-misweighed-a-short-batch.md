# Accumulation misweighed a short batch

**Found by** an independent check of real training programs (a model).

**How it showed.** Two batches were accumulated, the last with 3 rows on one rank and 2 on the other. The gradient was 6.7% from one process's.

**Cause.** A rank had one weight for all its batches. [Lightning's fix](accumulated-batches-shared-a-weight.md) scales the loss, which a plain loop does not hand over.

**Fix.** Members wrap `torch.autograd.backward`. A rank's weight is that of the first batch with a pass. Where it has another share of a later batch, hooks make up the difference. The shares follow from the epoch's plan. If the ranks have had equal rows, the weights are those of before.

In a first form each rank decided alone whether the loop accumulates. An independent check (a model) showed that a rank which skipped passes then counted several times over, which was worse than the bug. The ranks now agree on that, in one more small exchange for each accumulated update.

A loop may weigh some parameters itself, so the difference is kept aside on each parameter, follows any scaling of its gradient, and is added by `average_gradients`. Only DDP under `weigh_by_rows` gets it at once. It is dropped if the loop has divided the gradients by the rank's rows, since that loop was exact already.

A first form scaled every parameter that had once been averaged, and refused what it could not follow before that. The same check showed that it spoilt that exact loop, and that a lost member could end a run.

Two designs were weighed and dropped. Scaling the loss would change plain DDP and sums made by hand. Rescaling the held gradients between batches needs a search of the heap for parameters.

From an uneven batch to the next averaging, it costs a walk of the graph and a second copy of the gradients. With batches of one or two rows, the first backward pass waits until all rows have been made. A run that 0.6.0 began keeps its weights: the same check found that it could not resume otherwise. A loop that scaled each loss by its share of the accumulation's rows must now use plain means.

**What it left open** is in [the next fix](debts-went-by-the-gangs-count.md), which replaced the first batch's weight.

**Test.** `test_accumulation_over_uneven_batches` and the tests after it, in `tests/training/test_torch_gradients.py`.
