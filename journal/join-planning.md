# Joins and scans on TPC-H

**Problem.** The engine had been tuned on one job. `benchmarks/preprocessing/tpch.py` runs all 22 TPC-H queries at scale 10, with
decimals, beside one Polars 2.2 process. On 8 cores of a busy host, the first single runs had a geometric mean of 5.7 times
Polars' time, and the worst were 40, 37 and 20 times. [operator-figures.md](operator-figures.md) has the later figures.

**Method.** For each query I listed the stages with their rows, bytes and times, added up the CPU time of the cluster's
processes, and sampled executors with py-spy. Figures below are from single runs on those 8 cores unless they say otherwise.

**Roofline.** Polars spends nearly all of these queries in decoding Parquet, and we call the same decoder. One thread decodes
query 6's columns in 0.66 s, where Polars' whole query takes 0.8 s of CPU. So the floor is near 1, and all else is overhead.

## Plans that moved too many rows

| Cause | Seen in | Change |
|---|---|---|
| `filter(a, b)` is `all_horizontal`, which the optimiser did not take apart. After a join, neither part reached a scan | Query 3 shuffled all 60 million rows of `lineitem`, 2.7 GB | Parts go down one by one (`logical/predicates.py`) |
| `(a & x) \| (b & y)` spans both sides of a join | Query 19, 37x | Each side is first filtered by what that implies for it |
| A scan with two uses was stored whole | Queries 18 and 21 stored 1.4 GB | A columnar source is read for each use, up to four |
| A mean of decimals turned combining off | Query 1, 30 s | See below |
| Sizes were guessed from compressed bytes, and a join was taken to keep all rows | Query 9 shuffled 4.3 GB to meet 27 MB. Query 5 broadcast 1.5 million rows to one task with 5 | Samples, and a footer |
| A side was too large to broadcast, or on the wrong side of a semi join, though its keys were few | Queries 4 and 10 shuffled 38 and 15 million rows | A Bloom filter of its keys goes to the other side's scan |

**How to learn a side's size.**

| Option | Verdict |
|---|---|
| Store it, as before | Exact, but a wrong first choice stores the large side. It stays for text files and functions |
| Carry guessed selectivities through joins | Not built. In query 8 the guesses for the two sides would be 75 and 72 MB, and the truth is 19 and 91 |
| Run four partitions | Built first. Once tasks were larger, a sample took 30 to 120 ms, up to a quarter of a query |
| **Run one row group from each of four partitions** | About 10 ms, or 40 where it must first index a large broadcast side |

A sample is a stage like any other, so it is recorded, and depends on the input and the plan alone. It only orders the attempts:
a side is still measured before it is broadcast. Data that is sorted by the filter's column can mislead it, which costs time.

**Broadcasting is serial.** One task gathers the side, at about 2 ms for each MB, and then every executor indexes it. Query 22
took 0.26 s when its 41 MB were shuffled, and 0.43 s when a better filter left 33 MB, which were broadcast. A side of over 8 MiB is
now shuffled if the other is known to be under eight times as large.

## The index

The NumPy index sorted hashes, gathered every column before it compared keys, and gave up on repeated keys. `operators/_lookup.c`
has a bitmap and a chained table instead, in about 100 lines. An integer is its own code, and neighbouring codes get neighbouring
places, so a scan in key order stays in the cache. In a profile of 13 queries, building and probing then took 6% of executors' time.
Query 12's join stage, which had left a side with repeated keys to Polars for each frame, fell from 0.88 s to 0.25 s.

| Bloom filter | Rows that passed |
|---|---|
| One bit for each key | Exact on dense keys (query 22: 4.19 million), but 1.95 million on query 10's sparse ones |
| Two bits anywhere in a word | 1.24 million on query 10, but 5.18 million on query 22: dense keys crowd a few words |
| **One bit in each half of a word** | 1.22 and 4.19 million |

A semi or anti join needs only the set of the right side's keys. If a sample shows a narrow range of integers, tasks pack them into
the words of a bitmap (`operators/key_sets.py`). The operator benchmark's anti join fell from 3.7 to 1.2 times Polars' CPU time,
since its gigabyte of left rows is no longer shuffled.

## Scans

After those changes, Parquet took half of our CPU time, and more than Polars' whole queries. Each call into Polars costs about
0.85 ms, and we made one for each row group or two. Polars also tests join keys inside its scans. These are the least CPU times of
three, in ms, for a quarter of each table on one thread:

| Scan | As it was | Keys tested in the scan | And 32 MiB a call | And half as many splits | One Polars scan |
|---|---|---|---|---|---|
| `lineitem`, 5 columns, 0.7% match | 550 | 540 | 401 | 350 | 310 |
| `lineitem`, 3 columns and a filter | 319 | 264 | 229 | 228 | 173 |
| `orders`, 2 columns | 96 | 83 | 75 | 57 | 37 |

All three were kept. The test is a Python function in the scan's filter, which Polars calls before it decodes the other columns.
It was faster than `is_in` (71 against 94 ms for one file) and than a gather from a mask (81 ms).

Always decoding 32 MiB took an executor to 180 MB on query 1, whose filter keeps nearly every row. The reader now begins with 16 MiB,
and takes 32 only after a run that kept under half. That left 125 MB.

**Larger tasks** suit built-in operators, but a function may be slow for each row, and wants many. A row's side in `random_split` goes by
its partition, and must not depend on whether a function follows. So a plan is cut coarsely only if it has no function, `repartition`,
split, or row index after a shuffle. With fewer buckets, a guess from compressed bytes made a median's shuffle take a second pass
(2.7 times Polars' CPU time). An estimate from one footer removed it (1.4).

## Aggregates

A mean of times is now a mean of their ticks, and one of decimals shares the exact sum. A quantile or distinct count needs every value.

| Option, for one of those among sums | Verdict |
|---|---|
| Two aggregates and a join | Not built. The input is read twice, and many groups pay for three more shuffles |
| Rows and partials in one frame, padded with nulls | Not built. It shuffles as many bytes as the rows |
| **A list of the values beside each group's partials** | For 500,000 rows, 5.8 ms against 5.7 for a plain median with 3 groups, and 20.5 against 19.9 with 100,000 |

## Result

On 16 cores of a quiet machine, old and new took turns three times. The aim was a geometric mean of 2, with no query over 3. Both are missed.

| | Geometric mean | Largest ratio |
|---|---|---|
| Before | 4.91. Twice more without query 1: 4.58 and 4.47 | 65 (query 1), then 25 (query 19) |
| After | 2.24, 2.19 and 2.19 | 3.9, 3.4 and 3.9 (queries 2 and 11) |
| After, at scale 5 from one file a table, on 8 cores | 2.66 | 4.0 |

The old code ran each query once in a turn, and the new three times. Query 13 gained nothing (0.82 s before, 0.85 s now). It pays for
samples and a key filter that drops no row.

## Other data

After the tuning I wrote six new queries on a star schema: 25 million events with Zipf keys, in five PyArrow files with row groups of a
million rows. The same build ran them with 0.2.0's features and with today's, in turn with Polars, on 8 cores of a busy host. All answers
were equal. These are medians of three, in seconds, with the worst in brackets.

| Query | 0.2.0's plan | Now | Polars |
|---|---|---|---|
| Two filtered dimensions | 2.30 (2.76) | 0.50 (0.53) | 0.33 |
| One month of a calendar, and a mean of durations | 0.56 (0.60) | 0.25 (0.25) | 0.06 |
| A join on text | 0.81 (0.88) | 0.63 (0.69) | 0.21 |
| Users without events | 1.07 (1.07) | 0.42 (0.59) | 0.31 |
| A few users, left-joined to all events | 1.13 (1.26) | 0.44 (0.46) | 0.19 |
| A quantile among sums | 1.14 (1.26) | 0.59 (0.71) | 0.39 |

## Wrong guesses

- I expected Polars' streaming engine to group faster. On one thread and frames of 228,000 rows it took 10.9 ms against 10.9 for 4 groups,
  and 24.4 against 24.9 for 90,000. Without order it gained 3 to 27%, which blocks cannot use. Its gain on a whole query comes from threads and
  small batches, which tasks already give us.
- I expected testing keys inside the scan to be the large gain. Alone it gave 2 to 17%.

## Left

- With 64 MB stores and one slot, query 13 took a fresh node to 232 MB, against 178 with 0.2.0's plan, and query 18 to 184 against 230.
  Seven queries in a row, on the same executors, reached 297 MB. [That was the allocators](executor-memory.md#two-allocators-and-frames-that-nobody-needed).
- Queries that Polars ends in a few dozen milliseconds. Query 2 is a chain of about ten stages, and each costs 3 to 5 ms however small.
  Storing and broadcasting a one-task side could be one stage.
- A shuffle's rows are copied into one chunk, into bucket order, into pieces and into the store. Kept blocks now skip the third of those.
- An executor that has grown past its limit (96 MB then) trims its heap, and then faults the pages in again. Without trimming, a large join took 17% less CPU
  time, and executors held 190 MB instead of 145. Promise 5 wins.
- A later profile of executors found nothing large that is ours. Over 14 queries, testing keys took 8% of the samples, building indexes 6%, and
  digests and footers 2.5% each. In queries 2 and 11, the first stage began after 22 and 29 ms of planning, and the scan of `partsupp` took
  35 and 43% of the time. `with_columns` spent 22% in copying blocks to the store and 22% in their digests.
- `with_row_index` spent 12% in casting its numbers, which are now made in their own type: 0.06 ms for 300,000 instead of 0.43.
- `group_by` with many groups spends 43% in Polars' last merge. Sorting 400,000 partials by key first took 40 ms against 39 with 100,000 groups,
  and 44 against 74 with 350,000, and changed the result's bits or order. It was not kept.
- A last run gave a geometric mean of 2.15, and 2.92 and 2.95 for queries 2 and 11. That is no gain: Polars was slower in it, and so were we
  (0.34 and 0.23 s). A rerun of the operators was discarded, because that machine's cores waited for its host for 960 s in 137.
- What came next is in [small-queries.md](small-queries.md).
