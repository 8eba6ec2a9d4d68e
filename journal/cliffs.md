# Cliffs: skew, width and long chains

Small programs showed each of these on release 0.2.0. All figures are single runs on one shared host whose load was between
10 and 45 on 32 cores, so only large ratios and memory mean much. Except where noted, the chosen option was the only one built.

| Case | 0.2.0 | Now |
|---|---|---|
| Left join of 40 million rows a side, half of the keys null (no nulls) | 35.2 s (4.4) | 2.5 s (2.7) |
| Means of 80 and 800 columns | 0.15, 8.0 s | 0.36, 0.81 s |
| Medians of 10 and 100 columns, for one key of a million rows | 0.8, 29.8 s | 0.7, 11.4 s |
| An executor under 4 broadcast joins of 29 MB, and under 30 of 7 MB | 365, 788 MB | 140, 191 MB |
| Disk after 200 rounds of `materialize` on 16 MB | 2,978 MB | 0 |

The shuffle and the joins changed at the same time, and have a share in the first row.

## Null and hot keys on both sides

One task compared every frame of the key with every other. Two changes remove that. The task now finds each side's distinct
keys first, and passes over each side once if the result has no pairs. That gives the same frames, so old records gain too.
New queries also drop null keys before the shuffle on a side whose unmatched rows are not kept, and repeated keys on the
right of a semi or anti join. The key is then large on one side only, which tasks already shared.
Keys that make pairs, and a full join's null keys, [were spread later](skewed-joins.md).

## Width

Checking or splitting one expression gave Polars the whole schema, and Polars builds a column for each name. Each
expression now gets only the columns that it reads. Fixing the checks alone left 800 means at 8.5 s, since the splitter did
the same. A long chain of steps still costs steps times columns. `pl.defer` describes 400 columns in 0.24 ms where
`pl.LazyFrame(schema=)` takes 2.8, which took 200 steps on 200 columns from 1.2 s to 0.5.
Optimising and splitting now run on a thread, so the session answers meanwhile.

A hot key's rows were read whole for each aggregate, and several times for a median. They are now read three times in all,
and copied into the node's store with a bucket for each set of columns. Taking as many columns as fit in each pass would
have needed no copy, but stays quadratic. Partial sums still go by the original frames, so no bit changed.

`skew` of a hot key took a node from 242 to 800 MB for ten times the rows. Inner aggregates are now computed first and put
in as constants, and moments are written in those terms, which gives 206 and 241 MB. That also covers
`(x - x.mean()).abs().mean()`. Of 31 such aggregates of mixed types, 30 matched Polars. The skew of values near 10⁹ with a
spread of 1 differed by 5 × 10⁻⁷, about the rounding of their mean. `mode` and `rank` held the key's values then, and
[no longer do](executor-memory.md#ranks-inside-agg).

## Broadcast joins

| Option, once a stage's sides are too large | Verdict |
|---|---|
| Read the sides in place in the store | A pin that outlives a task can block a small store, and the indexes stay private |
| Shuffle the later joins | Stores the passing rows too, and moves them over the network |
| **Store the passing rows, and begin a new stage** | Chosen. Thirty joins took 6.2 s instead of 5.6 |

I first limited only the sides' bytes, to 40 MiB. That was wrong: 40 inner joins with sides of under 1 MB still held 772 MB,
because each step keeps its frame while later ones work. A stage now also ends after eight joins, which gave 207 MB.

Ten joins with sides of 7 MB still held 173 and 179 MB beside the store, in two runs on 30 million rows, while the sides but the largest
could have 16 MiB. With 8 MiB they held 158 MB, and with 4 MiB, which is now the limit, 150 and 146. All took 11 to 14 s on a busy host.
I did not measure what the further stages cost TPC-H.

An expression that makes text or doubles the columns is now tried on 64 rows and cut, as lists were. Frames whose keys
cannot be traced after `repartition(by=)` are still taken whole, since a cut might give a function half a key.

## A loop of `materialize`

Each result's lineage referred to the one before, and so kept its rows. Cutting the lineage would turn a lost machine into
a failed job. So a plan's node now holds the rows, and the copy in the lineage does not. A result also holds its direct inputs,
so that one `materialize` on top of another recovers as cheaply as before. The price is that a loss in a long loop runs it
again from the start. Rows made for that are freed when the engine is next idle.

## Blocks

The limit is a million. At that number `head(1)` took 5.8 s and 658 MB in the program. `repartition(n)` is refused by `n`
and not by the rows that there are, since counting those means running its input first.

## Ten times the rows or columns

[operator-figures.md](operator-figures.md) has the table. In the first run, all cases but the semi join stayed within 12 times by the clock. By CPU time,
five did not for rows. The likely reason is that the small size fits in the stores and the large one spills, which I did not
isolate. A run at twice the size, on cores that others also used, gave 23 times for the left join's rows and 21 for the median's
columns. It needs repeating on a quiet machine. Memory is not the same at both sizes, as the small one does not fill the store.

The semi join's 17.7 times was a change of plan. The small size broadcast a bitmap of its keys. The large one shuffled both sides,
because the planner assumed that every frame has keys from the whole range. Where that guess fails and the merged bitmap would be
under 8 MiB, it now packs a sample and weighs the words. The next run gave 5.0 times. Keys that span more than 33 million values still
get the shuffle, which is linear too, at a higher price for each row.

With the cold start taken out of the first size, seven cases miss 12 times for rows. We then tested the guess about spilling, in single runs on a busy host.

| CPU time for ten times the rows | Null left join | As-of join | `unique(keep="none")` |
|---|---|---|---|
| From 3 million rows, with 64 MB stores | 16.7 | 15.8 | 16.9 |
| The same with 2 GB stores | 15.6 | 14.2 | 23.3 |
| From 15 million rows of two columns, with 64 MB stores | 14.8 | | 13.8 |

**Spilling is not the cause.** Nor is the growth quadratic, or the ratio would rise with the first size. Something costs about half as much again for each row
with every tenfold step. Shuffle pieces, which grow more numerous and smaller, are the next suspect. We have no profile of that.

## Written, but not in the product

Two pieces of work are in the history only, since wrong answers were still open when features had to stop, and neither has run under the fault suite.
Commit 80e3218a has `map_batches(batch_size=, concurrency=)`, more of SQL's expressions, and cheaper wide plans. Its first form, f7639ddd, also had finer Parquet splits.
Commit 51cde156 has `rows.keep` and `dl.kept`. It returns the old rows for a name that is taken, which needs a second look.
