# The shuffle at a terabyte: two passes, compressed

## The problem

On 500 GB and 32 machines, 0.2.0 scanned for 26 s and then took 98 s more to reach the first step. It kept six times the
feature rows. All figures below are of the nightly job on a quarter of the terabyte: 243 GB of logs and 484 million rows
(36.8 GB), on 12 virtual machines of 8 cores and 6 GB stores, with TLS.

The cause is the number of pieces. Maps and reducers both grow with the data, so the pieces grow with its square, and shrink. Here
each had about 8 rows. Its header was a third of the shuffle's bytes, and it cost some microseconds of Python in the map, in the
node's merge, which had one thread, and in the reducer.

## The roofline

| Resource | Needed | Seconds |
|---|---|---|
| Cores | Scan, pairing and aggregate, at 3.7, 1.1 and 0.8 core-seconds for each GB of logs (0.2.0's parser, on a small run), over 96 cores | 14 |
| Network, as it was | 66 GB of pieces, eleven twelfths of them remote, at the 360 MB/s that a machine can send | 14 |
| Network, compressed | 15 GB for each pass | 3.2 a pass |
| Disk | Nothing, if all that precedes the first step fits in 72 GB of stores | 0 |

0.2.0 took 78 s.

## Options

Only the chosen one was built.

| Option | Why not, or why |
|---|---|
| Merge on nodes while the scan runs, and delete the members | The cores are full during the scan, so overlap hides little. Maps and reducers would still pay for each piece, and 8 rows do not compress |
| Executors merge the rows of their node's maps | One transfer instead of two. But it needs slots on given nodes, lineage that depends on placement, and a map's number on each row to restore the order |
| Few large reducers, which split their range through the local store | It exists, for hot ranges. But the last stage would have a few huge partitions, and at 40 TB the pieces are small again |
| **Maps write at most 256 buckets, and a second stage splits each** | The rows cross the network twice. In return it is an ordinary stage, with the usual lineage, retries and second attempts, on every core |

A task of the second pass reads one bucket from a run of maps, and a reducer asks only the few objects of its bucket. Rows keep
their map order, and nothing depends on placement. The second pass is sized from the measured buckets, so a function that makes
a thousand times its input no longer ends in 32 reducers. It goes by the median bucket, since no pass splits a hot key. `sort`
and `repartition(n, by=)` need exact buckets, so their rows carry the final bucket through the first pass.

One pass is kept for up to 8,192 pairs of map and bucket, or pieces of 8 KB. Those limits are reasoned, from about 30 µs for a
pair and 2 s of a core for each GB of a pass. I did not sweep them.

Merging on nodes is gone. A run that 0.2.0 began keeps its single pass and its bits, and now has no merge, so with small pieces
on disk it remakes its shuffles more slowly than it did. [shuffle.md](shuffle.md#when-to-merge) has such cases: up to ten times.

## The result

One run each, the new one first. Stage times are from the first task's start to the last one's end.

| Seconds | 0.2.0 | Now |
|---|---|---|
| Scan, which also [skips lines](csv-line-skipping.md) | 21.7, until the reducers began | 7.6 |
| Second pass | | 4.9 |
| Pairing stops | 34.9 | 4.7 |
| The aggregate | 19.6 | 2.2 |
| **First step** | **77.9** | **22.2** |
| Stored and spilled by then, GB | 203 | 46 |

0.2.0 ran some 600 tasks again in that run, for a reason that I did not look into. A second run of the new code shared the
machines with another cluster's benchmark, and reached its last stage after 33.9 s instead of 20.4.

Both transfers now run at about 250 MB/s a machine, so the network bounds them. What is left to gain is mostly the second one. If
the scheduler kept runs of maps on one node, the second pass could read locally. That is not built. Instead
[the reducers now do](first-step.md#rows-crossed-the-network-twice).

## On one host

Seconds of preprocessing at the `host` size, on a quiet machine of 32 virtual cores, alternating. The machine was slower in the
second set.

| | 0.2.0 | Now | One Polars process, just after the new code |
|---|---|---|---|
| First set | 3.63, 3.64, 3.46 | 3.23, 3.03, 3.11 | 2.86, 2.79, 2.94 |
| Second set | 5.19, 5.20, 5.20, 5.22 | 4.38, 4.42, 4.69, 4.46 | 4.19, 4.12, 4.21, 4.03 |

That is 1.05 to 1.13 times Polars, from about 1.27, and misses the goal of no slower. The gain is from skipping lines, since this
shuffle has one pass. What Polars does not pay is spread thin: about 7% of the executors' time for fresh pages in the stores,
6% waiting for nodes, and 10% to write and read 66,000 pieces.

With `benchmarks/scale/task_counts.py --tasks 10000 5000` on 16 cores, the job took 11.9 s against 17.9, and its stores 113 MB against
836. Part of that is from packing, which left 2,052 maps in that run.

## Compression

One core, on the job's own rows. Speeds are in MB/s.

| | Pieces of 9 KB | Pieces of 43 KB | Segments, 10 MB | In, at 43 KB | Out |
|---|---|---|---|---|---|
| LZ4 alone, from Arrow | 1.9x | 2.1x | 3.3x | 940 | |
| **Blosc: byte shuffle and LZ4, level 5** | 2.6x | 2.8x | 6.9x | 2,300 | 5,900 |
| Blosc with Zstandard, level 1 | 3.0x | 3.2x | 6.9x | 680 | 1,900 |

Zstandard would save 13% of the network's time for about as much processor time. `numcodecs` and `blosc` wrap the same library at
the same speed, but importing them took 0.03 and 0.45 s. `numcodecs` makes a lock in `/dev/shm` at its first call, even with
its threads off. A fault test found that, and the lock is now suppressed.

The index holds each piece's size before compression, and plans go by that. So compression changes no block: old runs get it
too, a new version of Blosc is harmless, and each task may choose. On one host with room in its stores, tasks do not compress.
At the `host` size that took 3.03 to 3.23 s, against 3.19 to 3.29 s with compression. A profile had suggested 9%, but compressed
pieces also touch fewer fresh pages.

Several tests spilled runs of integers, and stopped spilling. They now hold noise.

## Wide rows

An Arrow message has 56 bytes of header for each column. From 64 columns on, a piece stacks the columns of each type into one
column of arrays. My first design was a format of our own, with byte planes, but strings and nested types would each have needed
code. Stacking leaves them to Arrow. For 200 MB of ones in 2,000 columns and 1,024 buckets, the disk held 1,304 MB and now 46,
which is partly compression. The time fell only from 17.1 to 10.7 s, since each of the 1,024 small results still has 2,000 columns.

## The aggregate's partial rows

A block of 70,000 rows has half as many groups, so combining within blocks only halved the rows. I expected those rows to be the
cost, but at 100 ns each they are a quarter of a second on all cores. It was the pieces again.

| Option | Why not, or why |
|---|---|
| Combine across a node's tasks | Sums of floats, the order of groups and each task's digest would depend on placement |
| Very large tasks | A task emits each group at most once, but would fetch every column of blocks from all over the cluster |
| **Combine across a task's partitions, and again in the second pass** | The plan fixes both. The second pass took 232 million rows to 4.7 million, and the reducers took 0.1 s instead of 9 |

The first pass still shuffles 232 million rows, against 272 million, because tasks had only three partitions. It takes 1.3 s.
Sums, counts, means, extremes, first and last values and `unique` are combined again. Variances and selections are not.

## What is kept

| For each byte of feature rows | |
|---|---|
| Each pass of the first shuffle | About 0.42 |
| Segments | About 0.22 |
| The aggregate | Under 0.1 |
| The rows | 1 |
| **Measured at 61 GB on the 12 machines, with two passes** | **2.26** |
| **Measured at the `tight` size, with one** | **1.61** |

The parts are from the ratios above. Both passes stay. Without the first, a lost share of the second needs all of the input.
Without the second, one loss repeats that whole pass. With both, a loss costs its share of each: at `tight`, killing one node
of eight had 13% of the input read again.

`sort`, and a join that measures a side and then shuffles it, stored their input twice. Such a block is now deleted once it is
shuffled, but only if all its readers ran on one node. Otherwise the loss of any of them would have it made again, and a lost
machine could cost several times its share of the input.
