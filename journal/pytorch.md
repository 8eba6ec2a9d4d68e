# PyTorch: equal models, and the weights of gradients

Apart from sparse gradients, the options here were compared by reasoning and by tests, not by timing.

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

Making them dense costs the whole table in every step, and `SparseAdam` refuses the result. Release 0.3.0 gathered them from
every rank. That grows with the ranks, since a busy stop comes once from each, and every rank then adds up all the lists. At 32 ranks
it already took longer than a dense gradient.

| Option | Verdict |
|---|---|
| Gather, and switch to a dense sum when that is shorter | The two add in different orders, so the bits would depend on the switch |
| Sum the whole table, and make the result sparse | Never worse than dense, and never better |
| **Agree on the union of touched rows, and sum only those, in the dense exchange** | At most the table, whatever the ranks. It has a dense sum's bits |

Rows that are left out are zeros, so how they are chosen changes no bit. The rule only has to be the same on all ranks.

- **Finding the union is one exchange of whole numbers.** Ranks list their rows, or add to a counter for each row, whichever is
  shorter. At 256 ranks a counter has 9 bits, so 60,000 stops take 69 KB. The gang has no bitwise or, which would take a ninth of that.
- **A table goes whole if half of it was touched in the last step,** or if less than 1 MB would be spared. Then there is no such exchange. The size
  of a batch would be a poor guide: 32 ranks with 16,384 uneven rows touched a tenth of 60,000 stops. The last step's counts are in the
  checkpoint, since a new copy of a rank must make the calls that the others make. A rule from timings would differ between copies.
- **A whole table needs no marks.** `SparseAdam` treats an untouched row and a row of zeros differently, and a column of marks would add
  a sixteenth. A rank sends -0.0 for a row that it lacks, and +0.0 for a zero. Only a row that all ranks lack adds up to -0.0.
- **DDP gives each table its own bucket,** which would be two exchanges for each. The hook holds them, and any small dense bucket,
  until the last.

`benchmarks/training/embeddings.py`: milliseconds for a step without its optimiser, with 60,000 stops (4 MB), on four network namespaces
with 0.25 ms of delay each way. The host had about twice as many busy processes as cores, and the emulated links make bytes dear.
So the figures show the order of the ways, and not what real machines would take. Each cell is the range of three turns.

| Ranks, and rows for each | Touched | Way | Gathered | Union | Dense, beside the union |
|---|---|---|---|---|---|
| 32, 512 uneven | 10% | `average_gradients` | 125-162 | 26-36 | 73-91 |
| | | `weigh_by_rows` | 132-254 | 27-51 | 78-100 |
| 4, 32,768 even | 89% | `average_gradients` | 391-544 | 179-208 | 158-171 |
| | | `weigh_by_rows` | 415-533 | 133-190 | 158-183 |
| 4, 512 uneven | 2% | `average_gradients` | | 11-19 | 64-97 |
| | | DDP without a hook | | 11-18 | 66-106 |
| | | DDP on gloo | 41-45 | | 91-95 |
| The same, with 25 ms each way | 2% | `average_gradients` | | 59-100 | 129-521 |

The first version called `coalesce`, which sorts. With 89% touched it took 130-172 and 144-167 ms, against 115-161 and 103-132 for dense gradients, so it lost in every turn. The
rows with 32 ranks are from that version. Rows are now added in place, which takes 3.5 ms for 32,768 of them, where a dense backward pass takes 6.8.
With 89% touched the exchange is the dense one, and the two are level within this host's noise: one way lost by a tenth, and the other won by as much.

Two costs remain. The step in which a table fills up pays for the union as well as for the table. And 1 MB is a fixed price for a round
trip, so on a link that is both long and wide, a table that spares little more than that may be slower than a dense one.

The new order of sums gives other bits than the gather. A checkpoint without the counts marks a run that began by gathering, and it goes on
so. Runs that 0.3.0 stopped at step 5, on five ranks, ended with that release's bits in all three ways.

## Export

`torch.load` accepts only tensors and plain values by default, so a single NumPy number in a tracked dict made it refuse the
file. Telling users to pass `weights_only=False` would have them run a file's code. The export converts what it can, and
names what it cannot.
