# Windows and as-of joins

## The problem

A travel-time pipeline needs lags, rolling means and as-of joins by airport. The only way to write them was
`repartition(by=).map_batches`, which holds a key in one frame and stops at 128 MiB. With three airports that is a few
million rows.

## Options

Only the chosen design was built. The others were rejected by argument, so they have no figures.

| Question | Chosen | Rejected |
|---|---|---|
| How to divide a key | Sort by key and order with the range shuffle, and cut anywhere | A hash shuffle whose reducer sorts a hot key externally. Memory is bounded, but three keys use three cores |
| How a partition continues its key | It reads its neighbours' rows, or gets one row of state, and then Polars' own function runs on the longer frame | Kernels of our own, which would have to copy Polars' rules for nulls, types and `min_samples` |
| The order of the result | Only the columns that are read get sorted. Results go back to the stored input by row number | Leaving whole rows in sorted order. It saves a shuffle, but a later `shift()` without `order_by`, `head()` or an earlier `sort` would then differ from Polars, and training would get its rows sorted by key |
| How to stay safe | Known calls are replaced by columns, and the rest must pass the unchanged row-wise check | Teaching the check about windows, where a mistake would accept something |

Ranks are written with `shift`, `cum_count` and fills over rows sorted by value, so they need no operator of their own.

An as-of join sorts both sides together. A row's match is the first or last right row of its own time or of a neighbouring
time, so each partition gets four right rows from either side, and Polars chooses among them. That covers all three
strategies, tolerances and inexact matches without a rule for any.

## What was wrong at first

- Once it ran, five of 60 generated cases failed. One was a real bug: `pl.dtype_of(x)` is not among an expression's root
  names, so the optimiser pruned `x`. The other four had several `order_by` columns with ties. Polars 2.2's in-memory engine
  breaks those in no stable order, and its streaming engine keeps the input's. We keep the input's, and the generator
  avoids such ties. After that, 700 windows, each under two cuts, and 350 as-of joins equalled Polars.
- We took `over(pl.col("a", "b"))` for two keys. Polars pairs those columns with the function's, and makes two windows.
- `meta.is_scalar()` needs a schema for selectors, `dtype_of` and `list.eval`, so a small structural test replaced it.

## Speed

The first version took 1.8 to 4.4 times as long as Polars for windows with an order, in single runs. Timing each stage showed that a text key
made the sort's two stages take 0.77 and 0.71 s, against 0.31 and 0.27 s for an integer key. Maps placed rows by a binary
search on the first key alone, and sorted every row that was text or equalled a bound. They now search key by key, which gives
the same ranges, so `sort` uses it too. Polars sorted 260,000 rows by one repeated text and an integer in 353 ns a row, and
in 68 ns as two stable sorts, so windows sort that way. With integer keys, the two took about as long.

The [page of figures](operator-figures.md#windows) has the results. They were taken on a busy machine, and the ratios near 3 are within
its noise. Two cases miss the aim of three times Polars:

- `rank` stores its sorted rows twice, since its fills read the results of its shifts.
- An aggregate with too many groups to broadcast takes four shuffles. Storing the input and reading it back with the results
  took about 0.75 s in the other windows, which alone is over twice Polars' time for this one. Reading a Parquet input again,
  as smaller aggregates do, would avoid the store, but a split's results have no bound on their size.

## Later: many small groups

The second miss is closed. Two partitions give their first 32,768 keys, and the repeats among those estimate the number of groups.
If the groups would be too many to broadcast, the rows go through one shuffle by key, Polars evaluates the window there, and the
results go back by place. That is two shuffles instead of four. A hot key that the sample missed is finished by one task, in bounded
memory. On an idle host, with [faster pieces](operator-speed.md#a-third-round) too, `sum` over 2.5 million keys went from 1.60 to 0.98 s.

Stored blocks of 4 to 8 MB never share a partition, so 20 million rows made 320 partitions, and a second pass for the results. I expected
partitions of up to 16 MB to help (9952113). Alternating on a busy host, with 10 million rows, `cum_sum` took 11.8 and 11.3 CPU
seconds with them and 11.4 and 11.4 without, and `rank` 11.9 and 12.2 against 11.8 and 12.4. So they were removed again.

`rank` still misses. It has 16 stages, of which three read all sorted rows only for their partitions' ends.
