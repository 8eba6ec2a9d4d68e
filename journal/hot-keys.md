# A key with a third of the rows

**Problem.** Hashing cannot spread one key. Joins share a hot range out by map task, and `sort` breaks ties by row
number, so both were bounded. But an aggregate that cannot be begun before the shuffle loaded the key's rows whole,
as did `unique(keep="none")`. With a key of 10 million rows, an aggregate that worked so (`top_k`) took its
node to 511 MB, where others stay under 240 MB.

| Option | Verdict |
|---|---|
| Refuse, as `repartition(by=)` must | A median by route would fail on the busiest route |
| Sketches | Not Polars' answer |
| Rewrite the plan: a median as a sort, a distinct count as two groupings | Every query pays, though few keys are hot |
| **Read only a key that is too large in several passes** | Nothing changes for other keys. The hot one is slow, and runs on one core |

Only the last was built (`operators/hot_keys.py`). The key's rows are in the stores already, and can be read again.

- A median or quantile is a quickselect with about 1,024 pivots, so each round of two passes leaves about a
  thousandth of the values. It finds the two neighbours, and Polars interpolates them, so that result types and
  methods are not written twice. 10 million values took 2.3 s, with the shuffle.
- A distinct count splits the key's rows again, by the value's hash. 10 million texts took 11 s.
- Anything else loads only the columns that it reads. Moments, correlations and nested aggregates [got passes later](cliffs.md).

**Found on the way.**

- Null and 0 had the same hash, and both are common hot keys. They could never be told apart by splitting.
- `estimated_size()` leaves out the 16 bytes for each text's view, so frames of short texts were up to 16 times
  their budget.
- A function's first frame was 32 KiB, "in case it returns a thousand times as much". A thousand times the rows,
  with two more columns, was 7,000 times the bytes, and took a node to 492 MB. It is now 8 KiB, and each further
  frame is at most 64 times the last.
- A `sort` or `join` between `repartition(by=)` and `map_batches` cut the frames anew, and the function silently
  saw parts of keys. The plan now repeats the repartition, which keeps the new order within each key.

`benchmarks/preprocessing/awkward_inputs.py` measures these cases from outside.

Cases share executors, so one that follows a large case can read too high: 100,000 tiny CSV files showed 569 MB
after the huge row group, and 113 MB apart from it. What still grew with the input is in executor-memory.md.

**Where the sort's extra goes.** Not to the hot key, nor to sorting. Sampled over time, the executor reaches its peak in
the first stage, where an expression widens 4 MB of numbers to 29 MB that are then stored, and it never comes down. The
rest is freed memory that two allocators keep and cannot lend each other. One run each, on four nodes:

| Allocators | Node, MB | Executor's anonymous pages, MB |
|---|---|---|
| As shipped | 264 | 186 |
| jemalloc gives back at once | 262 | 185 |
| glibc gives back above 1 MB | 195 | 100 |
| Both | 167 | 82 |

The settings stay, since glibc's is worth a factor of nine in a training step (worker-allocators.md), and executors
and members fork from one parent. Executors now trim the heap instead, once they are large.

**Expansion.** `explode` knows from the lists' lengths what each row will give. An expression that makes lists is tried
on 64 rows, which can miss a few huge ones. A frame whose result would pass 32 MiB is cut so that each part gives about
8 MiB, and any other is passed whole, so ordinary blocks are cut as before. Frames that the user chose came later:
see executor-memory.md.
