# Features over time, for a key of any size

## The problem

An independent check (a model) timed the features that a real pipeline has. An as-of join with 1,440 hourly readings sorted all 4 million rows, at up to 29 times
Polars' CPU. A 28-day mean of one busy key grew with the square of its rows, since each partition read and evaluated its whole window, and was refused at 128 MiB.
`ewm_mean`, `interpolate_by`, `group_by_dynamic` and windows with an offset were refused outright.

## A small side of an as-of join

A right side of up to 16 MiB is sorted once and broadcast, and the left side is not even stored. A frame that is not in order is sorted, joined and put back.
With `by`, Polars groups the right side anew for each frame. So each right row carries the nearest other times of its key, and a frame gets only the rows that can match within its own times.

The first version let Polars compare keys of two time units, and lost a match. The sorting path already cast them with a check, and both now share that.

## Long windows

The rows are sorted by key and time and cut anywhere, so only a partition's first and last key have rows elsewhere. Each partition sums those up as at most four *pieces*.
A window is then the end of one piece, some whole pieces, and the start of the partition's own rows. A partition reads only the pieces in which its windows begin, one at a time.

| Option | Why not |
|---|---|
| Two running sums and their difference | One huge value or NaN spoils every later row, and extremes have no difference |
| A summary row for each inner partition, and Polars' own function on the rest | It evaluates two or three partitions for each, once for the sum and once for the count, and a burst at the window's start is still held whole |
| **Running totals away from the partition's first row, in both directions** | Chosen. Nothing is subtracted. A variance keeps its count, mean and squared distances |

Rows with a partition's first or last time are pieces of their own, so ties of any number cost one row. Polars never moves a window's start back, though `1mo` before
31 March at 01:00 is earlier than `1mo` before 30 March at 23:00. The pieces therefore carry the latest start so far.

Medians, quantiles, ranks and an aggregate's `rolling()` need the rows themselves. They still read their whole window, up to 128 MiB.

NumPy's `cumsum` in place of Polars' took the operator alone from 0.655 to 0.618 s for 2 million rows, which is within the noise, so it was taken out again (the commit "Add up a long window's states with NumPy").
The operator costs five times Polars' function, spread over a dozen passes.

## The sort

Of a session's 3.9 CPU seconds for 4 million rows, these changes gave the following. The load on 32 cores was 44 before and 68 after.

| Change | Stage before, s | After, s |
|---|---|---|
| The sort reads the stored input, where it stored its own copy | 0.19 | 0 |
| A key that is also an operand is shuffled once, and a pass is skipped for a column that is in order | 0.70 | 0.38 |
| Columns that no later call reads are dropped, and sorted keys are grouped as slices | 0.56 | 0.39 |
| Results find their partition with Polars' search, at 9 ns a row, where NumPy's took 38 | 0.47 | 0.39 |

Rows that ascend by their keys and order already, as with one key or after a `sort`, now skip both shuffles. One partition is looked at first, so other inputs pay one task for that.
A run of 0.7.0 keeps its stages, since sums of floats show where the rows were cut.

## The new functions

- **Weighted means.** Polars computes a partition's means as if its key began there, and again for a 1 followed by zeros. That second result is the share of the first value in each mean, and the
  past fades at the same rate. One formula for each of the three kinds then adds the past. Cutting the past off where its weight is under 10⁻¹⁷ would be wrong after a NaN or a huge value.
- **`interpolate_by`** is two fills in each direction, so it has no operator.
- **`group_by_dynamic`** repeats each row for its windows and calls `group_by`. Polars makes no window that begins before the one of a key's first time, so that time is computed first.
- **`rolling()`** with any offset reads the rows before and after a partition.

80 generated cases of long windows, 200 of groups and 40 of the other functions equalled Polars, with nulls, ties, NaNs, months and changes of the clocks.

## Figures

`python -m benchmarks.preprocessing.over_time` gives CPU seconds on two nodes of one slot, with stores of 1 GB. The load was 110 to 160 on 32 cores, at which
a query with no window at all cost 3.0 times Polars. One key has half of the rows, unless the row says otherwise.

| Query, 4 million rows | Polars | Drumline (worst of 3) | Ratio | 40 million rows, once | Over 4 million in that run |
|---|---|---|---|---|---|
| No window | 0.27 | 0.79 (0.82) | 3.0 | | |
| As-of, 1,440 rows | 0.24 | 0.78 (0.80) | 3.3 | | |
| As-of by key, 300,000 rows | 0.78 | 1.34 (1.38) | 1.7 | | |
| As-of by key, a third of the rows (one run) | 1.15 | 5.09 | 4.4 | 57.6 | 11.3 |
| Sessions | 0.83 | 3.26 (3.52) | 3.9 | 32.3 | 9.8 |
| Mean of an hour | 0.84 | 3.34 (3.91) | 4.0 | | |
| Mean of 28 days | 0.83 | 4.20 (4.25) | 5.1 | 43.2 | 9.2 |
| `ewm_mean_by` | 0.74 | 3.61 (3.78) | 4.9 | | |
| Sessions, one key | 0.77 | 2.05 (2.08) | 2.7 | | |
| Mean of 28 days, one key | 0.79 | 2.38 (2.54) | 3.0 | | |

A small as-of join now costs what the scan does. The windows miss the aim of three times Polars under this load. What stands in the way is moving the rows: a session stores
them three times and shuffles them twice, and in a profile no line had over 11%. Polars' own window functions were under a tenth.
Logs that are in the order of time could stay where they are, with one state for each key and partition. That is not built, since one task would then hold keys times partitions.
