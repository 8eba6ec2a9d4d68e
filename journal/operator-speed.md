# Operator speed

**Aim.** Within 2x of one Polars process on the same cores for large inputs, and under 100 ms for small ones.
`benchmarks/preprocessing/operators.py` measures it, and [operator-figures.md](operator-figures.md) has the figures. Small inputs meet the aim. On large
ones, the operators that compute a lot (text parsing, `sort`, `unique`, medians) do, and those that Polars
finishes in half a second do not.

**The first measurement flattered us.** The cluster had 8 slots, but its nodes and driver ran on 8 further cores.
The benchmark now pins everything to as many cores as Polars has threads.

**Where the time goes.** For one file of 1.25 million rows, on one thread:

| Step | ms | Polars pays it? |
|---|---|---|
| Decode Parquet | 71 | 54 |
| Merge frames, convert to Arrow, serialise | 20 | No |
| Digest | 13 | No |
| Hash keys and scatter into 100 buckets | 91 | No |
| Decode at the reader | 5 | No |

A sampled profile of executors over the joins and aggregates is flat: waiting for the node's replies 16%, Parquet
17%, Polars' grouping and joining 19%, scattering 13%, copying into and out of stores 11%, digests 5%. Bringing a
gigabyte of result into the driver adds 0.4 to 1 s, which Polars never pays. The scatter, the copies and the
digests are what make a block recomputable and checkable, so we kept them.

**Changed:**

| Cost | Change | Before | After |
|---|---|---|---|
| Polars hashes a broadcast side anew for each frame | Index it once for each executor (`operators/lookup.py`), if its keys do not repeat | Nightly job's last stage, six runs: 0.93–1.04 s | 0.65–0.84 s |
| The in-memory engine's ordered join is slow on large sides | The streaming engine, which keeps the same order, above 10,000 rows | 162 ms for 12 joins of 100,000 rows | 71 ms |
| Grouping before the shuffle is wasted when keys hardly repeat | A sample of 2,048 rows decides. Otherwise each row is its own group, which needs no hash table | 9.7 ms for 125,000 rows | 2.2 ms |
| Three Polars calls for each tiny Parquet file | One scan for a run of files with one schema | 1.25 ms a file | 0.22 ms |
| Each split parsed a huge Parquet file's footer twice | Keep the last file's | 323 ms for 5 splits of 1,000 row groups | 206 ms |
| `with_row_index` stored all rows to count them | Count from one column of a columnar source | 5.1x Polars | 3.3x |
| A join stored a large side only to measure it | Shuffle at once if nothing can have shrunk it | One stage more | |

Only the first was timed alternately from end to end. The others are CPU times of the step alone, or single
comparisons on a busy host.

**Wrong guesses.**

- I expected the index to beat Polars for every broadcast. For 1,000 held rows they are level (4.7 against
  4.3 ms for 125,000 rows), and building it costs about as much as one join. It pays from the second frame on.
- The streaming engine groups up to twice as fast, but only without `maintain_order`; with it, it is 15 to 120%
  slower than the in-memory one. Its float sums are not repeatable either. Not used.
- For anti joins the streaming engine is slower (44 against 29 ms), so they stay in memory.

**Later.** Larger tasks, a native index and filters of a side's keys came with TPC-H: see join-planning.md.

## A third round

The tables had been taken on a busy host, so they were first taken again on an idle one. The gaps were `read_csv` (2.4 times Polars),
`with_row_index` (2.2), `group_by` (2.2 and 2.0), the large join (2.0), and a window's sum over many keys (4.9). The steps below were timed
alone, in CPU time on a busy host.

| Cost | Change | Before | After |
|---|---|---|---|
| A map sorted its rows by bucket, gathered them, converted and hashed the texts, and called Arrow for each piece | `flat_pieces.py` works out where each buffer of each piece lies, and copies every value straight there. The digest is of those bytes | 78 ns a row, for five columns and 256 buckets | 28 ns |
| A reducer called Arrow for each piece | The same module reads all headers as one array | 19 ns a row | 14 ns |
| Polars' ordered `group_by` makes a list of rows for each group | `sums.py` numbers the groups with the join's index, and adds into arrays | 26 ms for 312,000 rows in 78,000 groups, and 14 ms for 600,000 in 1,000 | 6.6 and 6.1 ms |
| The driver guessed types from ten CSV files in turn, before any task | Five threads | 0.30 s | 0.18 s |

Pieces are still Arrow messages, so either reader takes either writer's. Nulls, booleans, nested columns and very wide rows go the
old way, and so do runs that an earlier release began. The sums use Kahan's method in the order of the rows, and had Polars' bits in the four
cases that were compared. Other aggregates stay with Polars. The large join went from 2.55 to 1.70 s, and 5 million sums from 0.97 to 0.77 s.

**Dead ends.**

- A native scatter in place of only the sort and the gather saved 6 of their 14 ns a row. The calls into Arrow and the texts cost more than
  those, so the whole piece had to be written natively.
- Sorting rows by group, so that Polars takes its way for sorted keys, was slower with many groups: 27 ms against 25. Its cost is for each group.
- `np.add.at` and `np.bincount` took the sums to 9.7 ms, and loops in C to 6.6.
- Threads for Parquet footers took opening a dataset from 2 to 10 ms, so only text formats use them.

**What is left.** Collecting a gigabyte costs the driver about a CPU second, two thirds of it in the kernel, which clears fresh pages and
copies from sockets. Polars pays neither the copy nor the node's side of it, and logical nodes may share no memory. `with_row_index` decodes
every column before a later filter can drop rows. `read_csv` with guessed types searches all bytes for leading zeros, which was a quarter of its executors' samples.

## Against the targets, on 0.3.0

[Speed](operator-figures.md#speed) and [Windows](operator-figures.md#windows) have the tables.

| Target | Missed by |
|---|---|
| Operators in twice Polars' time | `read_csv`, `with_row_index` and 1,000 sums, at 2.1 to 2.2 when kept. Collecting a gigabyte, at 3 to 3.5 |
| Methods and windows in three times | `describe` with a hot value (4.1), `rank` (3.3), and collected aggregates (3.2 to 3.7) |
| Ten times the rows in 12 times the time | Seven of 19 cases in both runs, and three in one. The worst took 15 to 18 times |
| The same for columns | Two cases, each in one run, at 13.2 and 13.3 |
