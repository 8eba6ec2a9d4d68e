# Accumulated batches are weighed at the loss

## The problem

An epoch's last batches differ in length between ranks. One averaging has one weight for each rank, so it cannot be right for a sum of several batches.
0.7.0 patched `backward` and `grad`, walked each graph, and kept what a gradient lacked as a debt. It then inferred from norms and a least-squares fit how the loop had
scaled or added to `.grad`. Five expected failures showed loops in which the inference was silently wrong, and no further patch could tell a sum from a mean.

## Options

| Option | Result |
|---|---|
| Go on inferring | 350 lines, and wrong for `torch.func`, `vmap` and running means |
| Pad the ranks to equal rows, as PyTorch's sampler does | A row would count twice in an epoch |
| The loop multiplies each loss by `gang.batch_weight` | Seven ways of adding up are within 1e-6 of one process. It costs two small edits |

We chose the last. An averaging by rows is refused if its module missed the batch before, whatever the rows are, so the refusal comes in the first steps.
It is also refused if the loop has read `batch_weight`, since the rows would then count twice. `weight=` states any other weight, such as a sum of class weights.

## What needed care

- **Empty batches.** A mean of no rows can give NaN, and zero times NaN is NaN. Lightning's strategy knows that a pass has one batch's loss, and zeroes its gradients.
  A hand-written pass may hold earlier losses too, which zeroing would silently drop. So there NaN after an empty batch stops the run.
- **Bits.** The prototype weighted every loss of Lightning, which would have changed the bits of all its half-finished runs. Only passes of an accumulation are weighted now.
  Those of a run that 0.7.0 began are refused when they read `batch_weight`, since the checkpoint may hold half a sum without weights.
- **Tables** weigh their updates by whole rows, so they refuse both other weights.

## Means by class weights and tokens

Under Lightning and `weigh_by_rows`, nobody calls `average_gradients`, so `weight=` could not be given, and ranks counted by rows whatever the loss.

| Option | Result |
|---|---|
| A way to state the weight, and no more | `cross_entropy(weight=)` stays silently wrong for whoever has not read of it |
| Run the step on halves of a batch, and compare | It runs the user's code again |
| Rescale each mean of the graph to all ranks' elements | A loop over rows has a mean for each row, and pooling those across ranks would spoil a right loss |
| **Read the divisors from the graph, use them if the whole loss has one, and otherwise refuse** | Sixteen ways of writing a loss are within 1e-5 of one process. `mean_by` states the rest |

That choice was [withdrawn](stated-weights.md), since it let a loss's form decide a result. It was commits a0aaf4d7 to 5cf67950.

The graph is only read, just before the backward pass, since it drops its divisors as it runs. The ranks compare theirs in one small `all_gather` a step. A mean by rows keeps its bits.
With a tiny model on two ranks, the median step was 1.32 to 1.46 ms against 0.88 to 1.04, in three alternating runs at a load of about 50 on 32 cores. `mean_by` takes the place of that call.

**A wrong guess.** The first version took a factor for the reciprocal of a divisor. `weight.sum() * ids.mean()` is a mean by rows, and it came out 54% off. A factor that differs between ranks now only refuses, and not even that on a mean by rows, where mixup has one.
