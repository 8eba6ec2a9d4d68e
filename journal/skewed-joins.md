# A join's hot and null keys, in many tasks

**Problem.** [Closing the quadratic cliff](cliffs.md#null-and-hot-keys-on-both-sides) left four kinds of join in one task: a key
that makes pairs, the same with a side small enough to broadcast, a large key opposite an outer join's kept side, and a full
join's null keys. The first two do not show in bytes: 10,000 rows a side are under a megabyte, and make 100 million.

## Finding a key that makes pairs

| Option | Verdict |
|---|---|
| Every map counts its keys | Not built. Every join would pay, and such a key has only a few dozen rows in a map |
| Guess the pairs from the buckets' sizes | Not built. Two different keys, one hot on each side, would look like a vast result |
| **Suspect from the sizes, then count the suspects' keys** | Even keys cost nothing. Suspects cost two more stages and one more read |

A bucket is suspect if its excess over the median, in rows, multiplied across the sides, is over eight times its size. All are
suspect if the median deviations multiply so, since 100 equally hot keys leave no bucket standing out. A test found that case.

The counts are each side's distinct keys, so they also tell which rows have no partner. An outer join of such a bucket is therefore
an inner join, cut into stripes of about 64 MiB of pairs, and an anti join for each kept side, shared out by map.

A broadcast side is sampled for its commonest key as it is written. My first version then shuffled both sides (4c61a56). That lost
the rows' order, and was only affordable for a passing side of few partitions. Now the passing side is stored, its partners are
counted, and it is cut where they add up to a task.

These are seconds for 30 million rows a side on 4 nodes of one slot, with old and new in turn three times on a quiet machine that
ran seven such clusters at once. They are medians, with the worst in brackets. Four cores can show a factor of four at most.

| Case | Before | After | Busy cores |
|---|---|---|---|
| 120 million pairs, inner | 19.2 (21.8) | 14.5 (16.4) | 2.7, then 3.3 |
| The same, full | 35.4 (38.0) | 16.8 (18.9) | 2.5, then 3.3 |
| The same pairs from two sides of 11,000 rows | 6.3 (7.3) | 2.9 (3.0) | 1.1, then 3.0 |
| Half of the right side has one key, left join | 13.7 (14.3) | 12.1 (13.5) | 3.1, then 3.3 |
| The same, full | 16.8 (18.2) | 15.0 (16.5) | 3.1, then 3.3 |
| Half of the keys null, full, with a random salt | 17.7 (18.3) | 27.1 (28.0) | 3.2, then 3.3 |

## A full join's null keys

I expected any salt to be a gain, and the last row shows that it was a loss. The reducer's count of partners had come to take 26 ms
for 100,000 rows, against 10 for the join itself. Searching in order of hash made it 10 ms, but two more runs, on a host that was
short of cores, still took 31 and 35 s. Giving each bucket one run of a frame's nulls removed the loss. The likely reason is that runs
are quicker to gather and compress better, which I did not isolate. These are single runs, side by side, of 15 million rows.

| Null keys | Seconds | CPU seconds |
|---|---|---|
| In one task | 8.1 | 27.9 |
| Counted and shared like a hot key | 14.1 | 53.8 |
| **Salted in equal runs** | 6.6 | 24.3 |

The salt is a column of two bytes, because a second pass must put a row within the bucket that the first chose.

## Other operators

`unique(keep="none")` shuffled all rows of a hot key to one task. Its maps now keep each key's first and last row. `sort` breaks ties by
row number, and an as-of join cuts its sorted rows anywhere, so neither has such a task. A hot key's median, `n_unique` or `skew` still ends
[in one task](hot-keys.md), and kept about 2.3 of 4 cores busy.

## A cold start hid the growth

`growth.py` timed its first size on a new cluster. That took 1.9 to 3.7 s, where the same queries take 0.2 to 2.3 s warm, so nearly every ratio
looked to be within the target of 12. With a warm-up, [seven cases miss it](operator-figures.md#growth) for ten times the rows in both of two runs. The cause is not isolated.
We guessed that the first size gains from fitting in the stores, but [spilling was ruled out later](cliffs.md#ten-times-the-rows-or-columns).

One earlier run of the benchmark timed out, and I looked for a hang. Polars' reference and the chain of 100 joins both grow linearly, and every case ended in
two full runs. Each of eight parts took up to 100 s, so for all cases in turn a limit of a few minutes is the likely cause.
