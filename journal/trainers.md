# DistributedDataParallel and Lightning on a gang

## The problem

Teams arrive with a `DistributedDataParallel` (DDP) loop or a `LightningModule`. They could start gloo inside a gang, but
its connections are not fenced by generation, and a lost peer reaches the function as an exception. Lightning's loop also
hides its progress in iterator classes, where [no checkpoint can follow it](carried-state.md).

## The process group

A Python subclass of `ProcessGroup` turns each call into one of the gang's. A native backend would have to be built
against each release of PyTorch. A communication hook alone would not do, since DDP also broadcasts and gathers through
its group. Neither was built.

DDP lays out its buckets anew after its first step, so it does that again after each restart. That does no harm, because
the gang adds every element in the same order, wherever it lies in a vector. It would mislead the check of repeated
steps, which samples an all-reduce if nothing is tracked. So that sampling is off once the group exists.

A sum is a plain sum, and stock DDP counts ranks equally, as over gloo. Weighting by rows is a hook that the user
registers, because DDP takes only one hook, and the group cannot tell a gradient from any other tensor.

### What the reducer remembers

We expected the native reducer to hold nothing between steps that reaches a gradient. A test with three ranks, and a
checkpoint in mid-accumulation, showed two such things.

- **Which parameters were used under `no_sync`.** With `find_unused_parameters`, a layer that one rank had used before the
  checkpoint was never averaged. Our first fix saved `_get_local_used_map()`, and the test still failed. The wrapper now
  keeps its own set, which is carried like any attribute, and tells the reducer before the next exchange.
- **Whether a gradient is a view of its bucket.** With `gradient_as_bucket_view`, the last bit differed after a restart. A view is
  divided by N, and a restored gradient is multiplied by 1/N. Such a wrapper now gets PyTorch's built-in hook, if it has no other,
  which always divides.

The wrapper's flags about its reducer, such as whether a static graph has had its first step, are left out of checkpoints.
So are its lists of buffers: through them, a resume on other workers was refused for a model with batch normalisation.

### Blocking or overlapping

DDP asks for every all-reduce to be asynchronous. The gang's thread does not poll, and handing over a call costs two
wake-ups. These are median steps in µs of a model with one bucket, in three alternating turns, with four ranks on a busy host:

| | 42 KB | 130 KB | 519 KB |
|---|---|---|---|
| On the thread | 1,592, 1,325, 1,478 | 1,836, 1,162, 1,099 | 2,042, 2,298, 2,194 |
| Blocking | 514, 462, 478 | 509, 515, 566 | 1,080, 1,053, 920 |

The first threshold was 128 KB. It is now 1 MB, since by default only the last bucket is smaller, and that one has nothing
left to overlap with. The price is that `bucket_cap_mb` below 1 gives no overlap.

### Against gloo

`python -m benchmarks.training.ddp` makes both groups in the same members, and lets them take turns. Figures are the least
and greatest of three turns' medians, in ms. All ran on 8 cores of a 32-core host with a load of 27 to 77, which hurts gloo's
many hops and threads most, so the ratios would be smaller on a quiet one. "Tree" is the tuned sum of `benchmarks/peers/gloo_sum.py`.
In namespaces the gang encrypts, and gloo does not.

| Nodes × ranks | Size | Sum | Gloo | Gloo's tree | DDP step | Over gloo |
|---|---|---|---|---|---|---|
| 4 × 2, loopback | 42 KB | 0.26–0.27 | 7.2–13.7 | 0.99–1.09 | 0.77–1.31 | 7.6–15.0 |
| | 4 MB | 2.8–4.6 | 10.9–24.9 | 11.4–29.0 | 43–47 | 58–105 |
| 4 × 1, namespaces | 42 KB | 0.13–0.44 | 3.0–11.3 | 0.65–1.03 | 0.56–0.94 | 10.8–14.1 |
| | 4 MB | 5.3–6.7 | 8.4–16.7 | 12.0–14.8 | 40–62 | 57–65 |
| 4 × 2, 0.5 ms each way | 42 KB | 1.7–3.0 | 25–28 | 3.1–3.5 | 2.6–4.7 | 27–29 |
| | 4 MB | 51–68 | 64–75 | 108–123 | 104–148 | 119–176 |
| 4 × 1, 0.5 ms each way | 42 KB | 1.1–4.5 | 14–26 | 2.5–3.8 | 4.5–8.3 | 19–29 |
| | 4 MB | **54–86** | **57–74** | 58–79 | 63–115 | 116–128 |

**With delay and one rank on each node, 4 MB is a tie,** and 42 KB ties with the tree. This kernel has no netem, so one Python
process delays all packets. It is probably the limit there: all three sums move the same bytes through it, and take the same time.
Real machines were not measured.

## Lightning

| Option | Why not |
|---|---|
| Give Lightning's `Trainer` an iterable of the gang's batches | It reads ahead if it knows no length, and always through iterator classes. Checkpoints would fall only between epochs |
| Call `fit` once for each epoch | It builds the optimisers again, and has the same limit |
| Track Lightning's own checkpoint | It has no gradients in mid-accumulation, and no epoch's running metrics |
| Support only Fabric | The teams' modules and callbacks are written for `Trainer` |
| **The gang's loops replace `_FitLoop.run`, and call Lightning for each batch** | Chosen. It uses private names, so the extra allows one minor version |

The others were rejected from Lightning's source, and not built. The loop holds a list of what changes from step to step,
and the carried state saves that like any variable. Three things went wrong on the way:

- Each logged metric keeps the strategy's `reduce`, which as a method led to the gang and could not be saved. It is now static.
- A module caches its metrics' names by `id`. The restored cache made `self.log` raise, so it is dropped after every step.
- Lightning asks any backend but gloo for the mean of an integer count of rows, which the gang refused. The group now rounds it
  towards zero. That would inflate logged means over uneven batches, so the strategy takes this mean in floats.

## Lightning's own steps

Four programs gave wrong results, and three of them without a word. We had tested our loop only against itself, with and without a restart.
`tests/training/test_lightning_alone.py` now records each step's rows, gives the joined batches to Lightning's own trainer, and compares every hook's
position, the logged values and the weights. Each of its 24 settings also restarts once.

| Fault | Cause | Rule now |
|---|---|---|
| It stopped short of `max_steps` | The number of epochs was worked out once, and a callback then raised the accumulation | The loop is open. The trainer corrects its estimate in each epoch, and Lightning alone says when it is done |
| A resume with a higher limit took no step | The gang compared numbers of epochs, and the saved `should_stop` stayed set | The limits are saved as the run ends. If they differ, Lightning is asked again |
| A resume began from averaged weights | `on_train_end` overwrites the tracked model, and a finished run goes on from its tracked state | The weights are copied before that hook. Equal parts are stored once, so this is free without averaging |
| An empty batch made a mean NaN | Lightning adds NaN times zero rows | Such a batch's additions are undone, and a step's synchronised mean is weighted by rows |
| `ReduceLROnPlateau` parted the ranks | Each judged its own validation loss | An epoch's values are joined over the ranks |
| An unfrozen backbone parted them | DDP knows only what was trainable at first | The strategy averages the others itself |

Options that lost, none of which was built:

- **`max_steps` epochs as a bound** needs no open loop, but the time left and the rows read ahead would be wrong.
- **Forcing `sync_dist`** makes a collective call for each name, which hangs if one rank logs a name that another does not. One gather by name cannot.
- **A subclass of Lightning's result collection** would be Drumline's object, which checkpoints do not look into, and would change the types in stored ones.
- **Wrapping the model again when it is unfrozen** replaces an object that checkpoints find by its place.

A run that stops within an epoch now leaves the gang's loops first, and calls Lightning's epoch-end hooks afterwards. The saved state is then that of a
longer run at the same step, so 8 steps and 2 more give the bits of 10. Our first version made the fit loop its own loader, and Lightning's
checkpoint callback then asked it for its state without end.
