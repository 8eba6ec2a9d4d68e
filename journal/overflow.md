# Counts and sums past 32 and 64 bits

**Problem.** Polars counts in UInt32, and its integer sums wrap round. The nightly data has 79 billion rows. In 0.3.0 a sum of
4,294,968,296 true values gave 1,000, and `describe()`, `Vocabulary.fit` and `select(pl.len().cast(pl.Int64))` failed after the whole scan.
Reading the code found more: `rank()` wrapped though its result is a float, so did `cum_count` and any Int32 `sum` or `cum_sum`, and
`flag.sum() * 100 / pl.len()` wrapped at 43 million true values. `corr` and `skew` failed on the count inside them.

## Types

| Option | Verdict |
|---|---|
| Polars' runtime with 64-bit indexes | It changes the type of every count in the user's process, and so the blocks of saved runs. Int32 and Int64 sums would still wrap |
| Counts are always Int64 | Schemas would differ from Polars', and so would the batches of existing programs |
| Widen a result only if it is large | A column's type would depend on the data, after the plan has been checked |
| **Keep Polars' types, compute wide, and cast at the end** | Nothing changes for a result that fits. One that does not is refused, and a cast in the program gets the wide value |

`data/logical/overflow.py` rewrites the expression, so partial, whole, hot-key and one-task plans all get the same check. A window's
hidden column is widened when the plan is lowered, and not when it is built, since saved fingerprints hold the built form.

## 64-bit sums

A wrapped sum is exact whenever the final one fits, so partial sums may wrap. What is missing is to know whether it fits.

| Option | Verdict |
|---|---|
| Refuse when one block's sum overflows | No further column, but large values of both signs would be refused though their total fits |
| Int128 partials | As many bytes as the next, and they leave the C sums, which take 64 bits. Not built |
| **The same sum in Float64 beside it** | The two differ by a multiple of 2⁶⁴ if it wrapped, and by far less if not. Left out for Booleans and for up to 16 bits |

A sum of `hash()` is a checksum, and still wraps.

Seconds for versions 3 and 4 of the record, alternately in one program on 2 nodes of 2 slots: the best, median and worst of five.
Other work kept the host's load near 90 on 32 cores, so small differences mean nothing.

| Query, on 20 million rows unless stated | Before | After |
|---|---|---|
| The nightly job's rows, from 1 GB of logs | 2.99, 3.46, 5.04 | 2.99, 3.35, 5.31 |
| 1,000 Int64 sums | 0.27, 0.29, 0.32 | 0.26, 0.31, 0.39 |
| 5 million Int64 sums | 0.63, 0.68, 0.88 | 1.14, 1.20, 1.44 |
| 5 million counts | 0.74, 0.86, 1.15 | 0.69, 0.79, 0.87 |
| Int64 `cum_sum` | 0.58, 0.65, 0.71 | 0.80, 0.91, 0.94 |
| `rank` of 5 million rows | 1.25, 1.33, 1.51 | 1.41, 1.66, 1.82 |

Sums over keys that hardly repeat pay most, since each shuffled row grows from 16 to 24 bytes. For 250,000 rows of 60,000 keys, one
thread combines in 6.6 ms instead of 3.3. Planning a `group_by` of 1,000 sums took 3.2 s of processor time instead of 0.6.
A bound on all values, noted by the maps, could spare the column where nothing can overflow, but needs a second run of the input where it fails.

Part of that was the check itself. For a million results on one thread, the best of nine, dividing the difference and casting it to an integer took 13.3 ms.
Comparing it with 2⁶³ and casting a flag takes 2.2. A partition's last state of an Int64 `cum_sum` was a running sum's last value, 7 ms, and is now a plain sum.
Medians of seven, for version 4 over version 3 in one program, at loads of 25 to 40:

| Query | With the cast | With the comparison |
|---|---|---|
| 5 million Int64 sums | 0.93 over 0.84 | 0.87 over 0.65 |
| Int64 `cum_sum` | 0.56 over 0.30 | 0.54 over 0.34, before the plain sum |
| `rank` | 1.13 over 0.98 | 1.81 over 1.71 |

So on whole queries the gain was lost in the noise. What remains is the float column: its running sum takes 7 ms a million rows, twice, and a shuffle carries it. `rank` has no
such column, and pays only for wider counts. With bare literals in the flag, Polars gave them the type of the cast and dropped it, so nothing was refused. The tests caught that.

**A wrong guess.** The failing cast was first given an alias, to name the column in the error. Polars drops inner aliases. It does print
the expression, so the cast now adds and subtracts a constant by which the executor knows it.

## Row-wise arithmetic

| Option | Verdict |
|---|---|
| Leave it to Polars, and say so | What 0.4.0 did, since hashing code wraps on purpose. But the difference of two counts was 4,294,967,096 |
| Widen the result | Types and bits would differ from Polars', and from those of saved runs |
| Compare each result with the same in floats | Each level of nesting would triple the expression. Used only for products and powers, which can pass 128 bits |
| **Compute each run of `+`, `-` and `*` in 128 bits, and cast back** | Nothing changes for a result that fits. Hashing code has Polars' own `cast(wrap_numerical=True)` |

`data/logical/arithmetic.py` does this from version 5 of the record. `%` does not take the wide value: a home-made hash would then silently give other
buckets than in Polars, so it is refused. Polars computes both branches of a `when`, so the cast sees only the rows that chose its branch.

Seconds for versions 4 and 5, alternately in one program on 2 nodes of 2 slots: the best, median and worst of five. Other work kept the host's load
between 40 and 70 on 32 cores, so small differences mean nothing.

| Query | Before | After |
|---|---|---|
| The nightly job's rows, from 1 GB of logs | 5.93, 7.21, 10.38 | 4.98, 8.31, 9.19 |
| The greatest `a * b + c` of 20 million stored rows of Int64 | 0.33, 0.54, 0.81 | 0.66, 0.74, 1.19 |

## What was already right

The C modules, `lookup.py` and the shuffles use 32-bit numbers only for rows of one frame, which Polars holds below 2³² itself. Their cursors and
offsets have 64 bits. Places in sorts, windows, samples, quantiles and joins' pair counts are Int64, Int128 or Python integers, and so is the
epoch plan. `with_row_index` refuses as soon as it has counted the rows.

## Testing it

`tests/data/test_overflow.py` makes one block's partial aggregates, repeats that row 75,000 times, and merges: 79 billion rows without a scan.
Sums reach their limits with large values, on each physical path. One test scans 2³² real rows, which took 8 s. The epoch plan is tested
with blocks that are only row counts.

**Not covered.** A run keeps the arithmetic of the version that it began with.
