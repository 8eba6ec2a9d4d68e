# From 11 core-seconds a GB towards 7

**The problem.** [`fleet`](forty-terabytes.md) took 11.1 core-seconds for a GB of logs up to its first step, and `full` needs under 10.

We ran 8.4 GB on one node of four slots, with the planner bent to `full`'s piece sizes. The figures are the executors' CPU seconds for a GB before the rows are made.
Each is one run on a busy host, where two runs of one build differed by up to 8%. All gave the same weights.

| Change | Gain |
|---|---|
| None | 5.0 in all |
| Executors share one heap among their threads, and keep freed pages in the memory that their store has not touched | 4.7. One host shows little of it: on `fleet`, giving pages back alone was 9% of the samples |
| [Bit packing](bit-packing.md), and no read-ahead of files that are in the page cache | 4.4 together. By its own timing, packing saves 0.3. The read-ahead was 7% of the scan's samples on `fleet` |
| Plain CSV lines are parsed in C | The scan alone, in turns: 1.59, 1.16 and 1.42, against 1.64, 1.83 and 1.65 |

**On six real machines,** 420 GB then reached the first step in 109 s, which is **6.2 core-seconds a GB,** in one run before the parser. The kernel had 21% of the cores while splitting, where `share` had 36% and `fleet` 45%.
The cores were then idle for a fifth of the time. With all changes, one run of 1.07 TB on 44 cores took 116 s, or **4.8**. Neither run shows what 300 machines add.

**The whole still costs more than one Polars process,** which took 4.4 to 4.8 s a GB for all rows of 1 GB, on one thread of the busy host. `host` took 5.3 and 6.9 in all processes.

## Memory

Promise 5 bounds the store and the slots together, so lending the store's untouched pages keeps it. A full store would lend nothing just when it matters.
So a store never touches a twelfth of what it has beyond 2 GB. That costs an 8 GB store 512 MB, and lends each of four slots at least 96 MB.

## The parser

It takes only what [line skipping](csv-line-skipping.md) calls plain, and gives up on the whole chunk at the first doubt, so Polars still judges every error. A float of up to 15 digits is one exact division.
Its frames have slightly other sizes than Polars', which decide where blocks are cut, so earlier releases' runs do not use it. We had hoped for 0.45 s a GB, and got about 0.3: a field still takes about 10 ns.

## The driver

A faster scan would have waited for the driver, which spent 0.64 ms on each of `fleet`'s scan tasks. `full` would finish over 2,000 a second.
These are the driver's CPU seconds in `benchmarks/scale/driver.py`, with 1,328 slots, in one run each. We made the changes together.

| | Before | After |
|---|---|---|
| In the scan, of about 80 s | 63 | 41 |
| Up to the first rows, of 203 s | 132 | 104 |

- From 20 TB on, a split is twice as long, and half as many maps are merged. A lost machine's scan then takes about 0.6 s more.
- Batches aim at 250 calls a second, not 400, since a call that reads local files costs over a millisecond.
- Finding whether a lazy output still has a reader, and whether a task is overdue, had taken 12 and 7 s of a profile of 219.

**With 4,800 slots the driver still sets the pace:** all rows took 144 s in that model, where the slots need 62.

A submitted run also decoded its 152,000 files again for each use, which took about a fifth of the 19 s before its first task. The listing now keeps them.

## Not done

| Idea | Why not |
|---|---|
| Transfers that overlap the scan, and fewer bytes that cross twice | Links are paid for in cores, which the scan keeps busy. The second crossing is [about 0.06 s a GB](shuffle-by-bucket.md) |
| A lower priority for executors, so that their node and the driver answer sooner | On a shared host, any other program would starve them. Not measured |
| Reading only the history's three columns of the segments | Blocks are compressed whole. By the profile it would save about 0.1 s a GB |
| Listing the input once | The second listing is the one that the run is pinned to. It takes about 3 s |

## `tight` had not regressed

[Earlier runs](room.md#small-jobs) suggested that it had. Before these changes, in turns with 0.5.0, its preprocessing took 56, 54 and 57 s of CPU against 57, 55 and 56.
With four epochs it took 15.3, 22.2 and 16.0 s against 17.2, 19.6 and 15.0, on a loaded host.

## The whole `host` job

On a quiet machine of 32 cores, in alternate turns on new logs, 0.5.0 took 62.3, 53.5 and 55.1 s, and 963d0bd7 took 52.5, 54.7 and 51.8 s, with the same weights.
That is 1.05 times as fast by medians, with ranges that overlap, where the target is 1.25. The first step came after 3.5 s instead of 3.8, so nearly all that is left is in the steps.
