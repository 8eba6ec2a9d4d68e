# What a partition costs, and why Parquet was no faster than CSV

**The problem.** The nightly job's preprocessing took 1.1 times Polars' CPU from CSV, and up to 4.3 times from Parquet. The first guess was the reader.
It was wrong: by stage, the scan and its shuffle took 3.3 s where Polars' scan takes 1.9, and the three stages after it took 9.6 s against 3.8.
From CSV they cost as much, but there our parser is quicker than Polars', which hid it.

Those stages each had 257 tasks of a megabyte, or 12,000 rows. A plan with a function anywhere was cut finely everywhere, and a partition cost about 30 ms
over its three stages: calls into Polars, messages to the store, and 1.2 ms in the driver for each task. So the cause was a fixed cost of up to 7 s for any data
between 256 MB and 2 GB after the filter, above which partitions are 8 MB anyway.

## Options

CPU seconds for 1.5 GB of logs as Parquet, on four slots. Polars took 5.8. The host's load was 50 to 95.

| Change | Total | |
|---|---|---|
| None | 15.2 | |
| 32 parts for functions too | 9.3 | Not taken. It saves a few seconds at most, and a slow function on 256 cores would take eight times as long |
| Indexing in place of `Series.gather`, which plans a query for each column, with a coarse scan before the shuffle | 14.3 | The function's stage fell from 3.4 to 2.8, and the scan's from 3.3 to 3.0 |
| And the function's stored frames are read back several at a time | 10.4 | The join fell from 4.3 to 2.7, the aggregation from 1.5 to 0.9, and the driver and node from 1.6 to 0.9 |

So a node is now cut finely only if its partitions reach a function (`planner/cuts.py`). Stored frames are joined only behind no fence, and only for joins and shuffles,
so that no function's input depends on what else the query does. Runs of 0.7.0 keep their cuts, which their records hold.

Choosing Polars' way of decoding gained nothing: `prefiltered`, its default, took 1.7 s, and the two others 2.0.

## What is left

For 3.3 GB, or 7 million rows, `benchmarks/preprocessing/nightly_formats.py` gave 0.92 of Polars' CPU from CSV and **1.73 from Parquet**, at a load of 55. The target was 1.4.
The worst turns were 1.06 and 1.82. A quiet host gave 0.99 and 1.57, with worst turns of 1.24 and 1.66. A profile at a far higher load, at which Polars took 13.6 s, puts the executors' 22.6 s here:

| | Seconds |
|---|---|
| Polars' own kernels: decoding, the user's function, and the features | 11.1 |
| The joins and the aggregation, for which Polars takes about 2 | About 2.4 |
| Scattering, merging, encoding, digesting and storing the rows, which one process never does | About 3.4 |
| All else, mostly each task's Python, with no line over 0.3 | About 5.7 |

The driver and the node add 2.3. So the floor of this design, with its shuffle and its stored rows but with free tasks, is about 1.25.
The rest is spread over 700 tasks, and each saving that was seen is under 3%:
not comparing the keys of a join again where their codes are exact, not merging columns that the next step drops, and sampling an expansion once for each stage.

**A job's fixed cost** is 0.25 s of CPU for the nightly plan, and 2.4 s for a private cluster and its first query. A program's first import of NumPy adds 2.2 s on 32 cores, in which
OpenBLAS's new threads spin. That delays nothing, and only the user's own BLAS settings would change it, so it stays.
