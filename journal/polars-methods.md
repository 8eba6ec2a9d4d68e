# Samples, limits, percentiles, partitioned writes and encoders

**Problem.** A travel-time pipeline that was written for Polars stopped at each of these. They had to give Polars'
answers in bounded memory, within three times its time, and leave blocks a pure function of the input and the plan.

All times are for 20 million rows on 8 cores of a host whose load was 45 to 75 on 32 cores. Polars' own time for one case
varied threefold, so only large differences mean anything.

## `describe`

| Option | Seconds | Polars |
|---|---|---|
| One `select` of aggregates, with `quantile` for each percentile | 27.5 | 0.54 |
| Sampled selection on stored rows | 2.2 | 0.45 |
| **The same with fewer comparisons, Parquet read again instead of stored, and totals without groups** | 1.7 | 0.62 |

With no keys, all rows are one hot key, and one task finished every quantile. Sampled selection takes a sample, brackets
the rank by six standard deviations, and then counts around the bracket and collects what is inside. That is two passes for
20 million rows, and more as needed. Values equal to a bracket's ends are only counted, so a hot value costs nothing. A
sample that misleads costs a pass, never the answer. A sketch was not built, because it would not equal Polars.

The totals were the surprise: they took longer than either selection pass. They ran as a `group_by` on a constant, which
took 1.66 CPU seconds for the counts and numeric statistics, against 0.18 for `select`. All whole-dataset aggregates now use
`select` where its types are the same.

## `sample`

Polars takes an exact number of rows, so a draw for each row would not do. Sharing the count among partitions by a
hypergeometric draw would tie the rows to the cuts, which change with the columns that are read, and to NumPy's generator.
Instead, a seeded one-to-one map of the row numbers gives each row a rank, and those below `n` stay. It needs only the
partitions' row counts, and sorting by the rank gives `shuffle=True`. Only this was built, and it cannot sample with replacement.

## `limit`

Stopping a stage once enough rows exist would make its set of outputs depend on timing. So each try is a whole stage over the
first partitions, and the next try's size follows from the rows that it found. Earlier partitions are read again, which at
most doubles the work while the tries keep doubling. After a hash shuffle, `limit` and `sample` stop column pruning, as
`with_row_index` does. Otherwise two queries on one limited dataset could see different rows.

## `write_parquet(partition_by=)`

Without a shuffle, each task writes a file for each key that it sees. With one, three airports would pay for a sort that they
do not need. So the first partition's keys are counted, and the rows are sorted if there are more than 16. A sort was chosen
over a hash because it already spreads a hot key. A misleading first partition gives more files, and the same rows.

The files keep their key columns, as Polars' do, so `007` and `7` stay apart. Percent-encoding alone would have lost rows:
our reader skips names that end in `.tmp` or `~`, which it leaves alone. Such names get their dots and tildes encoded too.
Staging stays flat and the folders are made while publishing, so the fencing of attempts is unchanged.

## Encoders

Their state is one JSON text. NumPy's string arrays drop trailing NULs and are as wide as their longest value, and a text passes
unchanged through `.npz`, `.pt` and `.pkl`. The vocabulary was first applied as an expression. With 900,000 values, fitting
and applying took 23.7 s, and as a plan node that holds the table, whose values no expression check reads, 3.6 s.

## A split that seemed to overlap

The test that training and validation sides are disjoint failed once, and no traceback was kept. In it, a row's draw depends
on the seed, the partition's position and the row's place, and the partitions are fixed by `range(blocks=)`. Nothing there
depends on timing. It then passed 32 runs under load, and 411 runs with different seeds on three clusters that shared two
cores. The collectives' C code changed twice in the minutes before the failure, and this is the only test in its file that
trains, so a stale build is the likeliest cause. That was not proved.
