# TPC-H again: the costs that are not decoding

**Problem.** After [join-planning.md](join-planning.md), the geometric mean was 2.15 times Polars' time, and queries 2 and 11 were over 3.

**Method.** For each stage I recorded when it opened, began and ended, and its tasks' CPU time and page faults. Executors sampled their own
stacks, weighted by the process's CPU time, because a wall-clock profile on a busy host mostly shows who waited for a core. Figures are
from single runs on 8 cores of a busy host unless they say otherwise.

**Roofline.** Our scans take about as much CPU time as Polars' whole queries (1.76 against 1.74 s for query 14), and are half of ours.
So a ratio of 1 is the floor. On the quiet machine, 16 virtual cores do the work of about 7.5 of those that I measured on: Polars' query 6 takes
1.36 s of CPU here and 0.19 s there. By that rule our CPU time explains most of a long query, and half of query 2. The rest is a serial chain:
20 ms of planning, then 5 to 10 ms for each stage of one task. Over fourteen queries, `perf` put 39% of all CPU time in Polars, 23% in
Python, 19% in the kernel and 7% in our index. No one cost was large, so several small ones went.

## Executors ran with the wrong allocator settings

Query 18's first stage took 318,000 page faults, and its reducers 216,000. I blamed the purge that keeps [promise 5](executor-memory.md),
but with the limit raised they were still 174,000 and 196,000, and the stacks showed `madvise`. Importing Polars sets `_RJEM_MALLOC_CONF`.
A cluster that such a program started inherited it, and the node took it for the user's choice, in place of [our settings](worker-allocators.md).
jemalloc then gave back every buffer of 8 MB or more at once. The node now drops Polars' own two options, and adds any others after ours.
That stage took 31,000 faults, and the query 7.6 s of CPU instead of 9.9 to 10.7. Clusters started from a shell never had the defect.

The tests and the preprocessing benchmarks import Polars first, so their memory figures were taken with the wrong settings.
I compared five queries and four cases of `growth.py` at 15 million rows, on nodes of one slot and a 64 MB store.
Beside the store, the largest node held 129 to 140 MB before all these changes, and 126 to 143 after.

## CPU time

| Cost | Change |
|---|---|
| A task costs 3 to 5 ms and a millisecond of the driver before it reads a row. Query 6 had 64 of them, of 30 ms each | A scan of few columns takes splits of up to 96 MiB, if 30 remain. Partitions have at least 2 to 4 MiB, and splits 2, where both had 1 |
| The range of a join's keys was a filter, so Polars tested every row against it. That added 8 to 28% to a scan in which it skipped nothing | The reader compares it with row groups' statistics itself |
| The Bloom filter takes 3.4 ns for each key | A narrow range gets a bit for each key, which is exact and takes 1.4 ns |
| A decimal key is hashed as text, whose zeros a regular expression removed in 280 ns | Two string functions give the same text in 37 ns |
| Query 13's key filter dropped no row | One that passes over 90% of the sample is not applied |
| Every executor indexed 457,000 rows to join 19,000 stored ones | Stored rows pass a broadcast side in partitions of half its size |

## The serial chain

| Cost | Change |
|---|---|
| A side of one tiny task was stored, and then broadcast by another stage | The task writes the broadcast. If the rows pass 8 MiB it writes nothing, and the side is stored as before. Query 2 has 11 stages instead of 14 |
| A table of 1.6 MB was read only once the join's other side had run | Up to 4 MiB, it is broadcast meanwhile |
| One task read all columns of 14 to 30 MB to make a key filter, in about 50 ms | Many tasks select the keys first. Both stages take 20 to 30 ms |
| Query 5 sent a key filter instead of broadcasting 9 MB, which cost four more stages | Up to 16 MiB are broadcast if they are at most half a million rows. Without that condition, queries 4 and 21 had each executor index 1.6 and 2 million keys |
| Query 20 sampled one side three times | A side with few keys is not tried as a bitmap |
| The optimiser checked each node again after each of its passes, which was three quarters of its 5 to 10 ms | Only if an input's schema is a new one |

## Result

On 16 cores of the quiet machine, with every answer checked. The first two rows took turns, with one run of each query, so queries 2 and 22
also paid for starting executors. The last two include changes that were made beside these, to the shuffle and to sums by group.

| | Geometric mean | Queries 2 and 11 |
|---|---|---|
| Before | 2.30, 2.32, 2.33 | 3.9 to 4.2, and 3.1 to 3.8 |
| After nearly all of these changes | 2.11, 2.16, 2.14 | 3.2 to 4.3, and 2.9 to 3.5 |
| **At the end, with medians of three runs of each query** | 1.94, 1.94, 1.93 (2.15 before) | 2.9 to 3.4, and 2.8 to 3.1 |
| The same at scale 5, from one file a table, on 8 cores | 2.49 (2.66 before) | 3.5 each, as is query 4 |

The aim for the mean is met at scale 10, and that of no query over 3 is missed.

Afterwards I wrote six queries on a star schema of 28 million events with Zipf keys. Old and new took turns three times on 8 cores of a busy host,
and all answers equalled Polars'. Only the two long queries gained clearly. The nightly job's preprocessing at the `small` size
took 0.66, 0.66 and 0.80 s before, and 0.63, 0.80 and 0.78 s after.

| Query | Before, s | After, s | Polars at its best, s |
|---|---|---|---|
| Two filtered dimensions | 0.23–0.27 | 0.21–0.32 | 0.12 |
| Ten weeks of a calendar | 0.15–0.17 | 0.15–0.22 | 0.04 |
| A quarter of the users, by city | 0.38–0.42 | 0.34–0.51 | 0.16 |
| A join on an integer and a decimal | 1.50–2.81 | 0.41–0.54 | 0.11 |
| Sums for each user, then a join | 1.18–2.18 | 0.90–1.16 | 0.43 |
| Users without events in one shop | 0.21–0.31 | 0.21–0.23 | 0.07 |

## Dead ends

- Telling Polars that a frame's keys are sorted, as `lineitem`'s are, did not speed up grouping: 10.8 ms against 11.0 for a sum,
  and 40 against 22 for four extremes.
- Compiling the Bloom filter for AVX2 or AVX-512 gave 2.9 and 2.5 ns instead of 3.4, which is not worth a build for each processor.
- Streaming a whole file with `collect_batches` took 137 ms, as did calls for eight row groups each. One call takes 125, but its result has no bound.
- Keeping footers from one query to the next was not built. It would mostly flatter a benchmark that repeats its queries.

## Left

- Executors stop after a second without work. The query after a longer pause pays about 0.2 s to start them, which the benchmark's medians hide.
- Every executor builds its own index of a broadcast side, and one task gathers that side first.
- An aggregate is split into its halves only once its input has run, which leaves the cluster idle for 5 to 10 ms.
- Query 20 groups 9 million rows before a join keeps 1% of the groups. A join's keys reach scans, but do not pass an aggregate.
