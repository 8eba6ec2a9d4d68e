# A key with a third of the rows

**Problem.** Hashing cannot spread one key. Joins share a hot range out by map task, and `sort` breaks ties by row
number, so both were bounded. But an aggregate that cannot be begun before the shuffle loaded the key's rows whole,
as did `unique(keep="none")`. With a key of 10 million rows, an aggregate that still works so (`top_k`) takes its
node to 511 MB, where others stay under 240 MB.

| Option | Verdict |
|---|---|
| Refuse, as `repartition(by=)` must | A median by route would fail on the busiest route |
| Sketches | Not Polars' answer |
| Rewrite the plan: a median as a sort, a distinct count as two groupings | Every query pays, though few keys are hot |
| **Read only a key that is too large in several passes** | Nothing changes for other keys. The hot one is slow, and runs on one core |

Only the last was built (`operators/groups.py`). The key's rows are in the stores already, and can be read again.

- A median or quantile is a quickselect with about 1,024 pivots, so each round of two passes leaves about a
  thousandth of the values. It finds the two neighbours, and Polars interpolates them, so that result types and
  methods are not written twice. 10 million values took 2.3 s, with the shuffle.
- A distinct count splits the key's rows again, by the value's hash. 10 million texts took 11 s.
- Anything else loads only the columns that it reads.

**Found on the way.**

- Null and 0 had the same hash, and both are common hot keys. They could never be told apart by splitting.
- `estimated_size()` leaves out the 16 bytes for each text's view, so frames of short texts were up to 16 times
  their budget.
- A function's first frame was 32 KiB, "in case it returns a thousand times as much". A thousand times the rows,
  with two more columns, was 7,000 times the bytes, and took a node to 492 MB. It is now 8 KiB, and each further
  frame is at most 64 times the last.
- A `sort` or `join` between `repartition(by=)` and `map_batches` cut the frames anew, and the function silently
  saw parts of keys. The plan now repeats the repartition, which keeps the new order within each key.

`benchmarks/awkward_inputs.py` measures these cases from outside.

**Still open.** A node of one slot and a 64 MB store should stay within 214 MB. Most of these cases reach 225 to
290 MB, and `sort` gave 259, 310 and 372 MB in three runs. We have not found where the sort's extra goes. Cases share
executors, whose allocators keep freed memory for a while, so one that follows a large case reads too high:
100,000 tiny CSV files showed 569 MB after the huge row group, and 113 MB apart from it.
