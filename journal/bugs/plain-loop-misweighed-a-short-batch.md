# Accumulation misweighed a short batch

**Found by** an independent check of real training programs (a model).

**How it showed.** Two batches were accumulated, the last with 3 rows on one rank and 2 on the other. The gradient was 6.7% from one process's.

**Cause.** A rank had one weight for all its batches. [Lightning's fix](accumulated-batches-shared-a-weight.md) scales the loss, which a plain loop does not hand over.

**Fix.** Members wrap `torch.autograd.backward`. A rank's weight is that of the first batch with a pass. Where it has another share of a later batch, hooks scale that pass's gradients as they arrive. The shares follow from the epoch's plan. If the ranks have had equal rows, the weights are those of before.

In a first form each rank decided alone whether the loop accumulates. An independent check (a model) showed that a rank which skipped passes then counted several times over, which was worse than the bug. The ranks now agree on that, in one more small exchange for each accumulated update.

Only parameters that are known to be averaged by rows are scaled, since a loop may weigh others itself. Before their first averaging that is not known, so the difference is kept aside and added then. If the gradient was changed in place or restored meanwhile, the run is refused, and told to call `average_gradients` once above the loop.

Two designs were weighed and dropped. Scaling the loss would change plain DDP and sums made by hand. Rescaling the held gradients between batches needs a search of the heap for parameters.

It costs a walk of the graph in uneven steps. With batches of one or two rows, the first backward pass waits until all rows have been made. A run that 0.6.0 began keeps its weights: the same check found that it could not resume otherwise. A loop that multiplied each loss by its own rows to make up for the bug must stop doing so.

**Still open.** The gang has one count for all modules. So a module that accumulates while another is averaged in every step gets the last batch's weight. And losses that are added up for one backward pass look like one mean over the joined batches.

**Test.** `test_accumulation_over_uneven_batches` and the tests after it, in `tests/training/test_torch_gradients.py`.
