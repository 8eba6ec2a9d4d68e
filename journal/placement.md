# Placing a gang by measurement

[The manual](../docs/replicas.md#placement) says what the product does. Figures here come from shared virtual machines
(AMD EPYC, traffic through tunnels, TLS on): 32 of 4 cores, and 12 of 8. The same run drifted by up to a third within half
an hour, so only figures in one table can be compared.

## The problem

0.2.0 dealt a gang evenly over all machines, so it moved at the worst one's pace. On one set of 32 machines, a rank's
arithmetic took from 8.4 to 23.8 ms, and round trips from 0.9 to 4.7 ms. Choosing the nearest 16 by hand took the job from 177 s to 138,
though not back to back.

The set on which the policy was built was far more even, which bounds what it could gain. Its arithmetic took from 8.8 to
13.6 ms, and later from 9.5 to 19.3. It had two zones, with round trips of 0.6 ms inside and 1.1 ms between them.

## The roofline of a step

A step is the worst machine's arithmetic, then one trip to the hubs and back. The next step's arithmetic needs the answer, so
nothing overlaps but the rows.

| | 64 workers of 512 rows | 64 workers of 8,192 rows |
|---|---|---|
| Arithmetic on the fastest machine | 0.6 ms | 8.8 ms |
| On the median one, which is the worst of the best 16 of 32 | 0.7 | 10.8 |
| On the slowest | 0.8 | 13.6 |
| A 42 KB sum among 32 machines, as measured with no rows | 2.3 | 2.3 |
| The same among 16 in one zone, estimated | 1.3 | 1.3 |
| **Floor, dealt over all** | **3.1** | **15.9** |
| **Floor, on the best 16** | **2.0** | **12.1 to 12.8** |

So light steps want near machines and heavy ones fast machines. And no placement gets 64 one-core workers to 8.4 ms: the
fastest core needs longer than that. The same rows on 256 cores need 2.7 to 3.4 ms of arithmetic and the 2.3 for the sum.

## Distance

| Option | |
|---|---|
| Every pair | Exact, but 500,000 pairs on 1,000 machines |
| Network coordinates, such as Vivaldi's | Not built. They need tens of rounds to settle, and a job may start seconds after its cluster |
| Round trips of the shuffle's sockets | Not built. They are free, but a gang without a shuffle has none |
| **Round trips to a few landmarks** | A step goes through hubs, so distance from one centre is all that the model needs |

We measured all pairs once, and replayed the choice of 16 machines 300 times with random landmarks. Figures are the round
trip from the best hub to the farthest chosen machine, as measured half a minute later.

| Landmarks | None | 1 | 2 | 4 | 8 | 16 | All 33 |
|---|---|---|---|---|---|---|---|
| Mean, ms | 1.07 | 0.75 | 0.66 | 0.62 | 0.60 | 0.60 | 0.60 |

Eight were enough for two zones. There are 16, to allow for more.

A sample is the kernel's time for a TCP handshake, which needs no key, no kept socket and no help from a busy node. The
least of three correlated 0.90 with the later mean of 30 real exchanges. Their median gave 0.65, and a single one 0.25.

Two things went wrong. The simulator found that a lost sample was not asked for again for half a minute, and its distance was
taken for a usual one (4654901). And a gang once straddled both zones although one could hold it. We think that the
first samples, taken while the nodes were still starting, were to blame. Each distance is now measured twice at first.

## Speed

A machine's speed lasts: two timings of the model, 3 to 9 s apart, correlated 0.92 to 0.97. But a node imports no NumPy,
so it needs a stand-in. These are correlations, over 33 machines, with the model's time on all four cores.

| Sample | Machine busy | Machine idle |
|---|---|---|
| xxHash, which is vector code (0232a2b) | 0.83 | 0.53 |
| Copying 2 MB | 0.78 | 0.54 |
| A Python loop (b4823e7) | 0.88 | 0.47; in a second survey, 0.62 |
| BLAKE2 | 0.87 | 0.52; in the second, 0.68 |
| **BLAKE2 on each core in turn, and the mean** (a749656) | Not measured | 0.78, in the second |
| Stolen time | 0.38 | |

We first guessed that only vector code would foretell BLAS, and then chose the Python loop for its figure on busy machines.
On idle ones it ranked machines from 0.82 to 1.71. We blamed cold cores, but 10 ms of warming up changed nothing. The loop took
either 75 or 140 µs, which fits a stranger on the other hyperthread of that one virtual core, and an idle process stays
on one core. So the sample now visits each core, and takes a mean, since a median of two clusters jumps.

The sample is still rough: the best 16 by it included a machine of 13.7 ms, where the true best 16 ended at 12.1. The times of
the batch engine's own tasks might do better, and were not tried.

A sample of 50 µs is never interrupted, so it misses other programs on the machine, and a host that takes cores away for
milliseconds. The length of the run queue and the stolen time stretch it for those.

## Packing

We expected four members on four cores to be much slower than one, as on hyperthreads. They were a tenth slower: 10.8 ms against 9.85.
The host seems to place each virtual core by itself. So the model charges 1.8x, from [slow-cores.md](slow-cores.md), only where
the kernel reports hyperthreads. That case was not measured again.

What a full node does cost is that rows and the network have no core. Their work then delays one member, and so the gang.

64 workers of 512 rows, median step in ms, in two rounds. The weights were equal in all runs.

| Placement | Machines | First | Second |
|---|---|---|---|
| Two on each, as in 0.2.0 | 32 | 3.33 | 3.65 |
| Four on each of any 16 | 16 | 4.15 | 4.19 |
| Four on each of the fastest 16 | 16 | 3.45 | |
| Four on each of the nearest 16 | 16 | 3.15 | 3.65 |
| The model's choice, at b4823e7 | 19 to 21 | 3.31 | 3.72 |

So packing gave back what nearness gained. We charged full nodes more (a749656), and the policy then left out only the few worst
machines. That was an overcorrection. Later, on newer code with fewer row bytes on the network,
full nodes won. Mean step in ms, in turn, in a slower spell:

| 64 workers | Dealt evenly, as in 0.2.0 | The model then: some nodes full, most not | Full nodes, the best by the model |
|---|---|---|---|
| 512 rows, on 32 x 4 cores | 6.17, 5.82 | 5.55, 5.20, 5.72 | 4.96, 5.21 |
| The same, assuming half the rows | 5.25, 5.58, 5.14 | 4.92, 5.52, 6.26 | 4.68, 5.50 |
| 2,048 rows, on 12 x 8 cores | 9.37, 9.34 | 8.43, 8.80, 9.07 | 8.14, 7.78 |

Six members on each node of 8 cores, to keep two spare, took 8.59 and 8.65 ms. Samples are rough, so each further machine is
another chance of a slow one. Near ties now go to the fewest machines, and not to the most. With that (a6cba85), 64 workers of 512 rows
got 16 full nodes and took 5.00, 4.61 and 4.41 ms, in turn with 6.01, 5.62 and 5.49 when dealt evenly. The runs of heavy steps
and of unequal machines, below, came before this change.

Heavy steps, 32 workers of 8,192 rows, mean ms:

| Cluster | Chosen without measurements | By the model | Full nodes |
|---|---|---|---|
| 32 x 4 cores | 23.4, 23.5 (one on each) | 19.3, 20.1 (two on each of 16) | |
| 12 x 8 cores | 21.7 (four on each of 8) | 23.5, 21.0 (four on each of 8) | 24.2, 23.0 |

With only 4 of 12 machines to leave out, choosing gained nothing that the drift did not hide.

The large gain is where machines are unequal. With eight busy loops on each of 4 of the 32 machines, `status` gave those speeds of
0.34 to 0.47, and the policy left all four out. The step took 4.9 ms and the job 19 s, against 21.1 ms and 56 s when dealt evenly
(one run each).

On even machines the step stays at 1.5 to 2.5 times the floor above. Placement cannot close that gap.

How many members one loss takes turned out not to matter. Any loss restarts the whole gang, whether the rest fits depends only on the
free slots, and fewer machines are lost less often. Only the kind of processor keeps a spare.

### The load is a guess

The batch size is an argument inside the training function, so the first placement cannot know it. Minimising the summed relative
loss for the two steps of the roofline gives 2.6 ms of arithmetic and 130 KB of rows, and the model assumes 3 ms. Its rows
fell from 128 KB to 40 KB after the runs above, since most rows now stay on their member's node.
A gang that [moves](moving.md) is placed by its measured arithmetic. It does not move on the model's word alone.

## Keeping other work out of the way

Variants took turns inside one job, every 30 or 60 steps, on full nodes. Mean step in ms.

| Variant | 64 x 512 rows, 16 machines | 128 x 2,048 rows, 32 machines |
|---|---|---|
| As it is | 4.33 | 9.01 |
| Each member pinned to a core | 4.21 | 8.89 |
| Members at niceness -10, which needs root | 4.19 | 8.97 |
| The node at niceness 10 | 4.28 | 9.08 |
| The node as `SCHED_BATCH` | 4.35 | 9.10 |
| Members poll for 20 ms | 7.58 | 11.88 |
| Pinned, and polling for 20 ms | 9.57 | 14.12 |

Priorities gain 3% at most, since the work that interrupts a member is work that its step waits for. The node sets
none. Members do keep to their own cores while they sleep in a collective, which is the exchange's doing.

We also gave batch workers niceness 10 on nodes with members (dad4449). With a second job preprocessing during much of the run, 32 workers
on 8 nodes of 8 cores took 7.82 ms with it and 7.65 without. Slots already keep the two on different cores, so it was removed.

Checkpoint copies go to nodes without members. That costs nothing, and its gain was not measured.

## Cost

CPU time in the controller, for a gang of 64 with nodes of 16 cores, on a busy development host:

| Machines | A heartbeat | Describing all nodes | Choosing |
|---|---|---|---|
| 48 (of 8 cores) | 2 to 4 µs | 1 to 2 ms | 6 to 14 ms |
| 300 | 2 to 6 µs | 4 to 9 ms | 27 to 47 ms |
| 1,000 | 2 to 6 µs | 17 to 36 ms | 80 to 174 ms |
| 1,000 logical nodes on one host, which take no samples | Under 1 µs | 3 to 6 ms | 3 to 6 ms |

## The price of a machine, and rows off the gang's machines

[`fleet`'s gang lay on 109 machines](bugs/needless-moves.md), so a partial sum now costs 100 µs in the model. That also makes it choose eight members of 2,048 rows on eight cores over six, as measured under Packing.
Districts came later, and make a further machine cheaper than that. We kept the price, since each machine is also another chance of a late turn. No run has compared the layouts since.

A gang's machines now rest from making its rows and taking second copies, if the others have the room and two thirds of the executors. On five logical nodes that were
made to look like five hosts, 3 of 477 tasks ran beside members, where 40 of 478 had. Rows that are made before the gang is placed still lie anywhere. We did not measure what the step gains.
