# Summed losses and modules with paces of their own misweighed a short batch

**Found by** two independent checks of [the first fix](plain-loop-misweighed-a-short-batch.md) (models).

**How it showed.** One update in each epoch was up to 4% off if losses shared one backward pass, if a module accumulated while another was averaged, if two modules took turns as in a GAN, or if gradients came from `autograd.grad`. An empty batch's NaN stayed in an accumulation, also under Lightning, and so did a NaN that the loop had dropped. Weights whose gradient the loop masked were trained, and a sparse gradient never got its debt.

**Cause.** What a gradient lacked, its debt, was relative to the first batch since the gang's last averaging. Any module's averaging ended that for all. A pass had one factor.

**Fix.** A debt is relative to an even batch, so it depends on nothing but its parameter. A module that was left out of an averaging gets a weight of its own, for one more small exchange. DDP and Lightning now use the same debts, in place of their own ways.

PyTorch numbers a graph's nodes as it makes them. So a single number that was made in one batch and is used after it can be found: an earlier batch's loss. A second pass from those losses gives their debt. If the ranks gave such a loss different weights, the loop has weighed by rows itself, and the debt is dropped. Scaling those nodes within the one pass was rejected, since it would change plain DDP and sums made by hand.

After `autograd.grad`, the next look at the parameter finds how much of its gradient is the old one and how much the result. A debt also goes wherever the loop has zeroed the gradient.

Two loops are refused, with what to write: summed losses whose graph allows no second pass, as under a reentrant checkpoint, and a slower module that each rank divides by its own rows.

It costs a walk of the graph and two copies of the gradients in each uneven batch, now also in loops that do not accumulate. A parameter that is never zeroed, averaged or stepped keeps its debt, and every later pass then walks the graph. A debt alone does not stop a resume with other workers. `torch.func` has [its own entry](torch-func-misweighed-a-short-batch.md).

**Test.** `tests/training/test_torch_accumulation.py`.
