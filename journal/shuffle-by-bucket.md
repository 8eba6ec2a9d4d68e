# The shuffle at 40 TB: bucket by bucket

## The problem

The [two passes](two-pass-shuffle.md) of 0.5.0 held the rows twice, so the main job did not fit on its disks. On [`fleet`](forty-terabytes.md) they took 290 s after a scan of 44 s,
and sent nearly every byte twice. There were three causes.

- **The scheduler looked only 1,580 tasks ahead,** which was 26 buckets for 299 nodes. Nine nodes in ten found nothing of their own and took another's task.
  The test of sites had 48 nodes and 9 tasks for a bucket, so it passed.
- **A reader goes in map order, 8 MB at a time, and neighbouring maps lay on different nodes.** By count, the second pass made some 25 million requests of about 30 KB.
- The second pass had to end, and be measured, before a reducer could be planned. Past 9.5 TB, reducers then wrote their rows a third time.

## The roofline

These are counts from the measured sizes, with the measured 4.4 core-seconds for a GB on a link, and 270 MB/s on four cores.

| | `share` | `fleet` | `full` |
|---|---|---|---|
| Slots, nodes | 32, 8 | 790, 299 | 1,328, 300 |
| Maps | 4,072 | 43,564 | 152,192 |
| Shuffled GB: plain, compressed | 195, 69 | 2,100, 740 | 7,300, 2,600 |
| Frames of 8 MB for the reducers | 23,000 | 250,000 | 870,000 |
| One crossing at the links' rate, s | 28 | 9 to 14 | 32 |
| One crossing in the cores' time, s | 8 | 4 | 9 |
| Buckets of the first pass, and the parts of each | 256, 90 | 1,000, 250 | 1,000, 870 |
| A map's piece, compressed | 22 KB | 6 KB | 6 KB |
| Those pieces on the largest node | 0.4 M | 1.3 M | 2.7 M |
| A bucket, compressed | 0.27 GB | 0.74 GB | 2.6 GB |

An executor holds 16 MB of rows at once, so 870,000 frames need two scatters of about 930 each, wherever those run. The only choices are where the network comes, and what is stored.
Links and disks are paid for in cores, and the scan keeps the cores 89% busy. So overlapping the transfer with the scan can gain little.

## The designs

| Design | Verdict |
|---|---|
| **By bucket** (7a7078f3). One node splits a bucket, reduces it and deletes it | Chosen |
| **Merging on the maps' nodes** (93f4343f), before that. A task copies the compressed pieces of 16 maps into one piece for each bucket while the scan goes on, and the maps' objects are deleted | Chosen above 512 buckets, where going by bucket alone lost |
| Both scatters on the maps' nodes | Not built. A reducer of 80 MB would ask all 300 nodes: 27 million requests at `full`. Lineage would depend on placement |
| Pushing to the reducers' nodes during the scan | Not built. With the maps' copy, the rows are held twice when the scan ends, and both copies spill. Without it, one loss reads all input again |
| One task fetches, splits and reduces a bucket | Not built. It needs several buckets for each slot, so pieces of 1.5 KB, and still one core takes 20 s for a task, also after a loss |

Going by bucket has these parts.

- The second pass is *lazy*: nothing demands it but its reducers. They are planned from the first pass's sizes, and each learns its real sizes from the indexes.
  A large partition is read as several frames, so there is no third pass. A hot key still takes one, within its own frame's range.
- A node with nothing to do looks up to 32 windows ahead for a bucket that nobody has. Its share therefore follows its slots and its pace.
- Runs of 64 maps go to one node. That changes only placement, so old runs get it too.
- Nodes begin their buckets at different maps. A table has only the outputs that its tasks read, which is a 29th at `full`.
- An executor copies its own node's pieces from the arena (fb3db198). At `full`'s piece size, that took the node from 0.20 to 0.04 core-seconds for a GB of logs, and the executor from 0.29 to 0.38.

## Measured on one host

`benchmarks.scale.shuffle --gb 5`, with `full`'s piece size, on four nodes of one slot, before fb3db198. The designs ran alternately, three times, on a busy host. Every answer was right.

| | Two stored passes | By bucket | And merged |
|---|---|---|---|
| Clean: seconds | 10.2, 8.9, 10.0 | 11.2, 10.1, 10.1 | 12.6, 9.8, 10.2 |
| The nodes' CPU, s | 6.0, 5.0, 5.8 | 6.4, 6.2, 5.8 | 4.1, 4.2, 4.4 |
| The executors' CPU, s | 35, 31, 35 | 37, 35, 36 | 36, 34, 34 |
| The peak, GB | 3.2 | 1.7 | 1.7 to 1.9 |
| Spilling: seconds | 11.0, 13.2, 17.0 | 9.8, 11.7, 12.2 | 9.3, 14.3, 12.4 |
| The nodes' CPU, s | 10.4, 12.5, 11.9 | 9.9, 12.6, 10.6 | 4.6, 7.7, 5.7 |
| Hot keys: seconds | 9.0, 12.1, 11.7 | 10.3, 11.2, 12.0 | 10.2, 10.4, 12.4 |
| Scattered keys: seconds | 9.5, 10.5, 9.9 | 9.5, 12.8, 10.8 | 9.7, 10.9, 10.8 |
| A node killed halfway, two runs: seconds | 13.6, 16.9 | 14.3, 13.5 | 11.9, 11.0 |
| Maps redone | 25%, 26% | 25%, 25% | 23%, 26% |

Four nodes on loopback have none of the fleet's troubles, so there the gain is only room, and a clean run is up to a tenth slower. A lazy reducer reads each index twice.

After fb3db198, eight nodes shuffled 8 GB in 500,000 pieces. Times were the same with and without merging, since the nodes had spare cores.

| The nodes' CPU, s | By bucket | And merged |
|---|---|---|
| Clean | 12.6, 10.9, 10.2 | 8.2, 6.0, 6.9 |
| Spilling | 23.8, 21.4, 20.9 | 11.6, 9.8, 10.6 |

So merging saves a node 10 µs for each piece that it would send, and 26 µs if most have spilled. By extrapolation, an 8-core node at `full` would otherwise need about 100 s of its one core in a stage of about 85 s.
That decided it. I had expected the extra copy to cost more than it saved. It does not, because merging decodes nothing and has no Python for each small piece.

It has three costs. A loss has one more step, in which a task fetches 270 MB. Maps that another node helps with cross the network once more. And only a scan without functions is merged,
since a successor that adopts merged outputs would not learn what a function had loaded.

Small jobs did not change. Preprocessing at `host` took 3.8, 3.2 and 3.5 s against 4.1, 3.6 and 3.5 before, and at `tight` 3.5, 3.0 and 2.9 against 4.2, 3.0 and 3.0.
TPC-H at scale 3 took 8.9, 8.7 and 7.3 s against 7.5, 8.3 and 8.5. These are of fb3db198.

## On `share`'s machines

**Question.** Can a real node serve `full`'s small pieces, or must they be merged? Each row is one run of 1.07 TB, on eight machines of its own. The merging was a first form, with 32 maps to a task.

| | Scan, s | Splitting and pairing, s | The node process then, of a core |
|---|---|---|---|
| 256 buckets, as `share` has | 99 | 117 | 35% |
| 1,000 buckets | 107 | About 149, extrapolated | 60% |
| 1,000 buckets, merged | 119 | About 107 | 27% |

So merging gains about 30 s at `full`'s piece size. **But going by bucket gained no time on `share`:** the two stages had taken 46 s for half of it.
The kernel had 36% of the cores, of which the links explain about 8 points.

One cause is the executors' [memory limit](executor-memory.md). The stacks show them giving pages back throughout. On one host with two slots a node, single runs of 8.4 GB gave:

| Thousands of page faults, and the kernel's seconds | Splitting | Joins and features |
|---|---|---|
| As it is | 233, 1.5 | 1,154, 3.7 |
| With no limit | 32, 1.1 | |
| Dropping each piece once it is read | 256, 2.1 | 854, 2.9 |
| That, with `MALLOC_ARENA_MAX=1` | 271, 1.9 | 178, 1.0 |
| That, with no limit | 20, 0.9 | 43, 0.7 |

None of these was adopted. How much of the real machines' kernel time the limit explains is not known.

## Counted with the real scheduler

`tests/data/engine/fleet.py` runs the scheduler on a simulated clock, with nodes that differ in pace by 30%. It knows nothing of links, disks or the driver's pace. CI runs a quarter of `full`.

| | `share` | `fleet` | `full` |
|---|---|---|---|
| Bytes that cross again to be merged | | 7% | 2% |
| Bytes that cross again to be reduced | 2% | 20% | 11% |
| Maps in a request, and its size | 39: 0.9 MB | 39: 0.7 MB | 55: 0.9 MB |
| Idle slots while splitting and reducing | 0% | 3% | 1% |
| The most of the second pass that is stored at once | 4% | 34% | 34% |

**Not every byte crosses only once.** A node has about three buckets, so at the end the free nodes help the others. That costs about 0.06 core-seconds for a GB of logs at `fleet`. These were tried against it:

| | `fleet` | `full` | Verdict |
|---|---|---|---|
| Help the node that is furthest behind, task by task | 21% | 10% | One node touched up to 62 buckets, and its loss would split all of them again |
| **Stay with that node until it has nothing left** | 20% | 11% | Chosen. At most 12 buckets at `full`, and 18 at `fleet` |
| Help with reducers first | 23% | 10% | No gain |
| Take over a bucket that has hardly begun | 14% | 11% | No gain at `full` |
| 2,000 buckets | 11% | | Going from 256 to 1,000 already cost a map 0.11 core-seconds for a GB |

With `full`'s counts, planning between the scan and the first split took the driver 2.6 s, without merging.

## What is left

Joins, sorts, `repartition(n, by=)` and aggregates that combine again are planned from the measured second pass. They get the placement and the small tables, but hold both passes,
and still take a third once their partitions pass 16 MB. Reducers that make a gang's rows keep both too, since the first window needs every bucket.
