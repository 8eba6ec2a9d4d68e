# The shuffle: an index inside each map output

## The problem

The target, a job of 40 TB, has 160,000 input splits and 100,000 feature blocks. With an object for each pair, as in Ray
Data's default shuffle, the driver would track 16 billion. Losing one machine must also cost about that
machine's share, and the rows must come back in the same order.

## Options

These were compared by reading and reasoning, not built side by side.

| Option | Why not, or why |
|---|---|
| An object for each map and reducer (Ray Data) | The driver's work and memory grow with the product |
| Maps push to the reducers' nodes (Dask, Spark's push-based shuffle) | Reads are large, but a lost node held a piece of every map. Dask restarts the whole shuffle, which here is 40 TB. Arrival order also leaks into the rows |
| **Each map writes objects ordered by bucket, with the index inside** (Spark's default, Daft's disk shuffle) | The driver knows only which node has each object. A lost node costs its own maps. Reads are small |

## How it works

1. A map sorts each 16 MB of its rows by bucket, and stores one object: offsets, then an Arrow batch for each bucket.
2. Each node sums its objects' bucket sizes. The driver adds one list from each node, and gives each
   reducer a range of neighbouring buckets.
3. The driver writes one location table, which each node fetches once. A reducer's message names the table
   and its range.
4. A reducer asks each node once, and joins the pieces in the table's order, whatever order they came in.
5. A range too large for memory is split again through the node's store, with its commonest key set apart.

## What the driver and the controller handle

`benchmarks/task_counts.py`: 16 rows in each split, a gang of 64, 16 nodes of 5 slots on 16 virtual cores.
Reads and writes are the kernel's counts for the process. One run each. docs/scaling.md has current figures.

| Splits | Blocks | Maps x reducers | Time, s | Driver: memory, MB | CPU, s | Reads and writes | Bytes, MB | Controller: CPU, s | Reads and writes |
|---|---|---|---|---|---|---|---|---|---|
| 16,000 | 10,000 | 1,067 x 1,024 | 3.9 | 170 | 1.5 | 8,377 | 12 | 0.12 | 1,128 |
| 160,000 | 100,000 | 1,026 x 1,024 | 8.7 | 251 | 4.0 | 8,716 | 43 | 0.21 | 1,508 |

Tiny splits share tasks, and so do tiny blocks, so both rows have a million pairs of map and reducer. That proves
little about pairs, so `--tasks 10000 5000` forces the target's own ratio of tasks, here at 0.1, 0.2 and 0.4 of
the size. Pairs grow 16 times, and nothing in the driver or the controller more than 4:

| Maps x reducers | Time, s | Driver: memory, MB | CPU, s | Reads and writes | Bytes, MB | Controller: CPU, s | Reads and writes |
|---|---|---|---|---|---|---|---|
| 1,000 x 500 | 2.9 | 138 | 1.4 | 5,953 | 9 | 0.09 | 649 |
| 2,000 x 1,000 | 5.9 | 149 | 2.5 | 9,192 | 15 | 0.13 | 896 |
| 4,000 x 2,000 | 15.1 | 169 | 5.0 | 16,313 | 28 | 0.29 | 1,685 |

`--task-per-block` cuts the shuffled rows again, so that each block is a task. From 10,000 such tasks to 100,000,
the time goes from 7.2 to 52.8 s, and the driver's memory from 149 to 286 MB. The driver is then the limit, at
about 2,200 tasks a second. The target needs some tens.

## What still grows with maps times reducers

The pieces do: maps write each one, nodes look it up, and reducers decode it. That is why the reducers' stage took
1.9, 3.9 and 11.4 s in the second table. The work is spread over the cluster.

The first account, 20 µs a piece, left out the maps, and that most of this benchmark's pieces are empty. Here is all
the CPU time at 1,500 x 750, where seven pairs in ten have no row. Old and new ran side by side, twice, on 4 nodes
and a loaded host. Each task's fixed cost is included.

| CPU, s | Maps | Nodes | Reducers | For each pair, µs |
|---|---|---|---|---|
| Before | 9.3, 9.1 | 12.1, 15.3 | 11.7, 15.1 | 29, 35 |
| Plain tuples, one pass over a map's buffers, no empty sends, and a short way to unpin | 7.0, 7.1 | 9.5, 10.6 | 11.2, 12.8 | 25, 27 |

A piece with rows in ten columns also costs Arrow about 11 µs to write and 15 to 20 µs to decode. Decoding 256 pieces
as one Arrow stream took 3.2 ms against 3.8 for large ones, but 2.9 against 2.3 for small ones, and Polars' own
reader was no better. A format without a header for each piece would avoid that cost. But the pieces' sizes decide
how blocks are cut, so it would be a new version of the checkpoint's record.

The number of buckets is held down so that a piece is 16 KB or more, until reducers would grow too large.

At 40 TB that rule gives way, and this is the first bottleneck to expect. It is an extrapolation: an executor
holds 16 MB at a time, so about 7.5 TB of arrivals become 470,000 objects rather than 10,000. With 8,192
buckets, that is 3.8 billion pieces of 2 KB, or 13 million for each of 300 nodes, mostly from disk. At 50 to
100 µs each, a node would serve them in 10 to 20 minutes of the hour. The location table would be about
15 MB, and several times that in each executor. The remedy would be for each node to merge its own objects by
bucket before the reducers start. That keeps a loss to the node's own maps. It has not been built.
