# What reading costs before and beside the rows

## The problem

At 40 TB the program's one core [held the cluster up for about 40 s](where-the-time-goes.md). Four figures also missed their aims: `lake`, windows, a small as-of join, and requests for CSV.
All figures here are CPU time, on a host with a load of 15 to 40 on 32 cores.

## The program's core

Pruning had mended none of it, since that job has no filter on its key. The input was the benchmark's 152,192 files in 38,048 folders.

| Change | Before | After |
|---|---|---|
| The reader and its pin, in three alternating runs | 10.6 to 11.2 s | 6.8 to 7.1 s |
| A task's check of what it read runs on the program's loop, if the ledger has the answer | 260 to 306 µs | 65 to 73 µs |
| The search for modules that do not exist, for each executor that uses S3 | 13.5 ms | 6.4 ms |

The first row has three changes, which were timed only together. By the profile, half of the gain is that a listed folder is no longer probed for four kinds of logs, nor resolved from the root.
The rest is that losses are not sought where Drumline wrote nothing, and that a folder's name is parsed once. Listing and `stat` alone take about 1.6 s.
In `benchmarks/scale/driver.py` the scan's first task moved from 16.8 to 12.0 s.

The check took a thread and two wake-ups for a look into a dictionary. For 76,096 tasks that was 21 s, beside the scan's other 45 s, within 80 s: hence the full core. It is now 5 s.
Sending the readings with the task's result would save that too, but a stored output could then be adopted before anyone had checked it.

Two things stay:

- **Starting executors** costs the program 3 ms each. Starting them during the listing would take that time from the same core. Whatever else made it 10 s on real machines is not known.
- **The history's 34,000 tasks** were thought to wait for their queuing. In the model that takes under a second. But tasks of 0.5 s on 1,300 slots need 2,600 a second, and the program does about 1,500.
  Only fewer tasks would help, and each now reads one map's output on that map's node.

## Requests for CSV

The earlier 2.5 times Polars' was with splits of 48 MB. Through `dl.read_csv`, a GB has splits of 8 MB, and each fetched its file's header again. For 1.04 GB in four objects, on four slots:

| | Requests | Over Polars' 37 |
|---|---|---|
| Before | 281 | 7.6 |
| An executor remembers its last four headers | 170 | 4.6 |
| And remote text has about 30 splits of up to 48 MB, unless they reach a function | 103 | 2.8 |

Of those, 64 fetch halves of portions, up to 16 headers, 12 list and 10 sample. The aim of 1.5 needs one request for a portion, which [would halve an executor's speed from Amazon](reading-what-is-used.md).
At two for each 48 MB, a large input tends to 1.2.

## `lake`

It is still at 2.3 to 2.5 times Polars' CPU for 2 GB. Each row below adds to the one above, and neither was kept.

| Experiment, three runs | Seconds | Over Polars |
|---|---|---|
| As it is | 15.4 to 15.6 | 2.3 to 2.5 |
| Executors outlive the pause between queries | 13.1 to 13.6 | 1.8 to 2.1 |
| The function has 32 partitions, and not 257 | 11.2 to 12.0 | 1.7 to 1.9 |

So 0.5 s for each executor is its start, mostly the import of botocore and its first client. Polars is timed warm. The node's shared parent may not load botocore, since jobs may have other versions of it,
and a parent for the job alone imports Polars again, which should cost about as much as four executors save. Both costs are fixed: they do not grow with the 40 TB. What is left is [the cost of a partition](cost-of-a-partition.md).
The guess that our calls for each file decode more slowly than one scan was wrong: 2.8 s against 2.5.

## Windows

| Over Polars' CPU | 4 million rows | 24 million |
|---|---|---|
| No window | 3.3 | 2.2 |
| As-of, 1,440 rows | 3.0 | 1.7 |
| As-of by key, 300,000 rows | 1.8 | 1.1 |
| Sessions | 4.1 | 3.7 |
| Mean of 28 days | 5.1 | 4.5 |

A small as-of join pays the query's fixed 0.4 s, and little else. In a session's profile the largest step, finding each row's range, has 16%. A table of codes and a search from the sorted side made that step 15% faster,
which is 2% of the query, so it was taken out again (the commit "Search a sort's bounds by a table, and sorted times by their edges"). The aim of 3 needs a design that moves the rows once, and not twice.
