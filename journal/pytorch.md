# PyTorch: equal models, and the weights of gradients

The options here were compared by reasoning and by tests, not by timing.

## Models that start equal

Each rank had its own seed, so `nn.Linear(1, 1)` differed by rank. Averaged gradients keep that difference for good, and
nothing failed.

| Option | Verdict |
|---|---|
| One seed for all ranks throughout | All ranks would drop the same units and add the same noise |
| Broadcast in `track` | Misses untracked models, and overwrites state that is meant to be each rank's own |
| Broadcast in the first `average_gradients` alone | Misses programs that call `all_reduce` themselves, and copies such as a target network |
| **One seed until the epochs begin, then each rank's own; and that broadcast if parameters still differ** | Covers both |

The broadcast catches weights that NumPy drew and lazy modules. In those cases the first gradient still comes from unequal
models. A run without data may have no loop over epochs, and may sample its own rows from the start, so there the seed is
shared only from a module's first parameter until a module is called. The price of a shared seed is that numbers which
PyTorch draws above the loop are now the same on all ranks.

## Weights

`average_gradients` weighted a rank by its current batch. With accumulation, a rank whose last batch was empty lost all
its earlier gradients. The weight is now the rows since the last call.

The first draft had two faults. It kept that count in the member's memory alone, so a restart between two calls would have
given other weights; the count is now in the checkpoint. And below the loop it gave the rows to the first module only, so
a second one was averaged with equal weights, which a test caught.

## Sparse gradients

Making them dense costs the whole table in every step, and `SparseAdam` refuses the result. They are now gathered and
summed in the order of ranks, so all ranks get the same bits. The dense all-reduce says whether any rank has one, so a
model without them still takes one exchange. A gather grows with the number of ranks, which was not measured.

## Export

`torch.load` accepts only tensors and plain values by default, so a single NumPy number in a tracked dict made it refuse the
file. Telling users to pass `weights_only=False` would have them run a file's code. The export converts what it can, and
names what it cannot.
