# Operator speed

**Aim.** Within 2x of one Polars process on the same cores for large inputs, and under 100 ms for small ones.
`benchmarks/preprocessing/operators.py` measures it, and `docs/datasets.md` has the figures. Small inputs meet the aim. On large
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
