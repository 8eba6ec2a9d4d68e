# Operators, readers and tables: how they run, and their figures

The manual had these until 0.6.0. They left it because most were measured on earlier releases, and a user does not need the planner's choices.
[Operator speed](operator-speed.md), [join planning](join-planning.md), [windows](windows.md), [Parquet decoders](parquet-decoders.md) and [tables](tables.md) have the decisions.

## How plans run

Joins run in the order in which they are written, so put the most selective first. The rest is chosen for you.

- Each part of a filter moves towards its source, unless it could fail on a row that an earlier step removes, as a cast can.
- The order out of a join, `group_by`, `unique` or `repartition(by=)` depends on sizes. A step whose rows depend on that order is planned as if
  it were collected alone: `unique` of a subset, `first` and other aggregates that go by order, ordered windows, `join_asof`, `limit`, `sample`,
  `with_row_index` and `map_batches`. So is any Python function before such a step, also one in an expression, such as `map_elements`. Later filters and selections do not reach past such a step, and what lies before
  it is computed again for other uses, back to the last function. A function's rows are stored if several parts of the query use them, so all see the same values.
  Python objects cannot be stored, so a query raises `PlanError` if several such parts read a column of them. Drop it inside the function, or call `materialize()` after its last use.
  So select and filter before such a step, and `materialize()` an expensive input that several use.
- A join's side of up to 32 MiB is broadcast, unless it has over 8 MiB (16 MiB for up to half a million rows) and the other side is of
  a similar size. Where the sizes are in doubt, the planner runs four small samples of each side. It never samples text files or calls a function for that.
- If the smaller side cannot be broadcast and has up to 8 million rows, a Bloom filter of its keys thins the other before the shuffle,
  unless a sample shows that nearly all rows pass.
- A join's hot and null keys are spread over tasks. Where bucket sizes or a sample of the broadcast side suggest a key with many rows
  on both sides, the planner counts the pairs, and gives each task about 64 MiB of them. Beside a broadcast side, it first stores the other.
- A `semi` or `anti` join on integers that repeat within a narrow range broadcasts them as a bitmap.
- A Parquet scan tests the keys of the joins that follow it before it decodes other columns, and skips row groups and folders outside their range.
- A CSV scan does not parse the lines that a filter on one text column rejects, if they are most lines and the scan needs only
  texts and numbers. A damaged value in such a line is still reported.
- `group_by` combines rows before its shuffle, unless an aggregate needs its group's rows at once, as `rank` does. A median, quantile
  or `n_unique` passes on its values, and the other aggregates are still combined.
  Over large materialized or shared rows, up to about half a million groups are first merged in levels, so that little is shuffled.
- When the stores are short of room, `materialize()` and a run of several epochs delete stored intermediate rows once the final rows lie on the same node. A lost machine costs no more for that.
- A run of several epochs on materialized rows stores them again, in the gang's form. If the stores and disks lack room for that and no function comes between, it converts them anew in each epoch.
- A plan without `map_batches` or `repartition` is cut into fewer, larger tasks. To spread a slow expression over
  more slots, call `repartition(n)` before it.

## Speed

The tables here and under [Memory](#memory) were measured on release 0.3.0, and the other figures there on 0.4.0 or earlier.

`python -m benchmarks.preprocessing.operators` runs each operator on 4 nodes of 2 slots, and in one Polars 2.2 process with 8
threads, all held to the same 8 cores of an AMD EPYC virtual machine. It ran nothing else, except that for 20 million rows
up to three other parts of this benchmark used other cores. The table has
five columns and lies in 16 files: 232 MB of Parquet, 803 MB of CSV or 1.5 GB of NDJSON for 20 million rows. Times
include reading, and are medians of three alternating runs. Answers are compared. "Kept" ends with
`materialize()`, and "collected" brings the result into the program.

| Operator | 1,000 rows, ms | 20 million: Polars, s | Kept, s | Ratio | Collected (worst), s | Ratio |
|---|---|---|---|---|---|---|
| `read_csv`, keeping 1% | 31 | 0.39 | 0.83 | 2.1 | 0.91 (1.28) | 2.3 |
| `read_ndjson`, keeping 1% | 12 | 1.91 | 3.04 | 1.6 | 3.03 (3.22) | 1.6 |
| `read_parquet`, keeping 1% | 8 | 0.15 | 0.21 | 1.5 | 0.22 (0.30) | 1.5 |
| `read_parquet`, keeping all | 7 | 0.23 | 0.42 | 1.8 | 0.70 (0.76) | 3.1 |
| `with_columns` | 8 | 0.30 | 0.51 | 1.7 | 1.07 (1.09) | 3.5 |
| `explode` | 11 | 0.23 | 0.34 | 1.5 | 0.43 (0.47) | 1.9 |
| `with_row_index`, keeping 1% | 12 | 0.17 | 0.35 | 2.2 | 0.36 (0.41) | 2.2 |
| `concat` | 15 | 0.39 | 0.59 | 1.5 | 0.69 (0.73) | 1.8 |
| `group_by`, 1,000 sums | 19 | 0.10 | 0.20 | 2.1 | 0.20 (0.21) | 2.1 |
| `group_by`, 5 million sums | 18 | 0.49 | 0.77 | 1.6 | 0.77 (0.81) | 1.6 |
| `group_by`, 100,000 medians | 14 | 2.28 | 1.13 | 0.5 | 0.82 (1.52) | 0.4 |
| `join` with 1,000 rows | 15 | 0.37 | 0.58 | 1.6 | 1.13 (1.78) | 3.0 |
| `join` with 20 million rows | 18 | 1.55 | 1.70 | 1.1 | 2.17 (2.73) | 1.4 |
| Anti `join` with 20 million rows | 17 | 0.62 | 0.72 | 1.2 | 0.99 (1.02) | 1.6 |
| `unique` | 16 | 2.17 | 1.64 | 0.8 | 1.50 (1.83) | 0.7 |
| `sort` | 15 | 4.17 | 2.57 | 0.6 | 3.15 (5.24) | 0.8 |
| `repartition(by=).map_batches` | 20 | 1.84 | 2.40 | 1.3 | 2.62 (3.42) | 1.4 |

Collecting a result of a gigabyte takes about three times as long as in Polars, which has no copy to make. The table's sums are of floats. Those of 64-bit
integers are [checked for overflow](../docs/operators.md#integer-arithmetic), which makes 5 million of them take about 1.8 times as long.

Executors end after a second without work, or up to four in a cluster of 64 slots or more. A query that has to start them takes up to 0.3 s longer.

`--only method` runs the cases below, on the same 20 million rows.

| Method | Polars, s | Collected (worst), s | Ratio |
|---|---|---|---|
| `limit` of a million filtered rows | 0.24 | 0.35 (1.38) | 1.5 |
| `sort` and `limit(1000)` | 0.29 | 0.51 (0.66) | 1.7 |
| `sample` of 1% | 0.40 | 0.60 (0.67) | 1.5 |
| `fill_null`, keeping 1% | 0.32 | 0.42 (0.53) | 1.3 |
| `describe` | 0.62 | 1.75 (1.89) | 2.8 |
| `describe` of two columns, one with a hot value | 0.19 | 0.79 (0.81) | 4.1 |
| `join(validate="m:1")` with 1,000 rows | 1.06 | 1.75 (1.84) | 1.7 |
| The same with 20 million rows | 4.06 | 3.29 (3.89) | 0.8 |
| `write_parquet` to 3 partitions | 1.58 | 1.65 (2.39) | 1.0 |
| The same to 668, one with a third of the rows | 2.68 | 3.99 (4.25) | 1.5 |
| Fitting and applying a `Scaler` | 0.37 | 0.72 (0.74) | 2.0 |
| The same for a `Vocabulary` of 100,000 texts | 2.29 | 2.94 (3.18) | 1.3 |

### TPC-H

`python -m benchmarks.preprocessing.tpch` runs the 22 queries at scale 10, with decimals, from 16 Parquet files for each table. Drumline
has 4 nodes of 4 slots, and Polars 2.2 has 16 threads, on the same 16 cores of an otherwise idle AMD EPYC virtual machine. Every answer is
compared. A run of the benchmark takes the median of three alternating runs of each query, and the table has the medians of three
such runs. These are not audited TPC-H results.

| Query | Polars, s | Drumline (worst), s | Ratio (worst) | Query | Polars, s | Drumline (worst), s | Ratio (worst) |
|---|---|---|---|---|---|---|---|
| 1 | 0.72 | 1.36 (1.74) | 1.9 (1.9) | 12 | 0.16 | 0.31 (0.36) | 2.0 (2.1) |
| 2 | 0.09 | 0.30 (0.35) | 3.3 (3.4) | 13 | 0.45 | 0.74 (0.82) | 1.7 (1.7) |
| 3 | 0.28 | 0.56 (0.71) | 2.0 (2.0) | 14 | 0.17 | 0.36 (0.38) | 2.0 (2.2) |
| 4 | 0.17 | 0.33 (0.39) | 2.1 (2.2) | 15 | 0.17 | 0.33 (0.34) | 1.8 (1.9) |
| 5 | 0.29 | 0.54 (0.64) | 2.0 (2.0) | 16 | 0.14 | 0.27 (0.28) | 1.9 (1.9) |
| 6 | 0.18 | 0.20 (0.22) | 1.1 (1.2) | 17 | 0.18 | 0.30 (0.33) | 1.7 (1.7) |
| 7 | 0.29 | 0.55 (0.58) | 1.9 (1.9) | 18 | 0.56 | 1.02 (1.06) | 1.8 (1.8) |
| 8 | 0.29 | 0.62 (0.68) | 2.1 (2.3) | 19 | 0.19 | 0.33 (0.36) | 1.7 (1.7) |
| 9 | 0.49 | 1.14 (1.25) | 2.4 (2.5) | 20 | 0.38 | 0.71 (0.76) | 1.9 (1.9) |
| 10 | 0.40 | 0.86 (0.89) | 2.1 (2.1) | 21 | 0.94 | 1.48 (1.57) | 1.6 (1.7) |
| 11 | 0.06 | 0.18 (0.22) | 3.0 (3.1) | 22 | 0.11 | 0.20 (0.24) | 1.9 (2.1) |

The geometric mean of the ratios was 1.94, 1.94 and 1.93. Queries 2 and 11 were over 3 in two of the three runs: they are chains of about ten short stages.
With `--scale 5 --files 1 --nodes 2`, on 8 cores, the mean was 2.5 in one run, and the largest ratio was 3.5.
These times are for running executors. A query that follows a pause of over a second takes about 0.2 s longer, to start them again.

## Memory

Both benchmarks below use nodes of one slot and a 64 MB store, for which [promise 5](../docs/promises.md) allows 214 MB: the store, and 150 MB
beside it. They sample each node from outside and check every answer. A store is not always full at a node's peak, so the tables give the
largest node's whole memory and also the most that a node held beside its store. Each benchmark ran twice on an AMD EPYC virtual machine of 32 cores,
split by `--only` into parts that ran at once on separate cores, each on a new cluster. Memory is the higher of the two runs.

An executor keeps freed memory for reuse until it nears its share of the node's, and then gives it back. That share is smallest on a node of
one slot, where a query can take up to 40% more CPU time for it. On a host with three times as much work as cores, some peaks were higher: up to 230 MB beside the store.

### Awkward inputs

`python -m benchmarks.preprocessing.awkward_inputs` runs 30 million rows on 8 nodes, held to 8 cores. Times are the slower run's.

| Input | Seconds | Largest node, MB | Beside the store, MB |
|---|---|---|---|
| A key with a third of the rows: inner, full and as-of `join` | 4.5, 5.0, 15 | 168, 184, 184 | 141, 137, 136 |
| The same: `sum`, `median`, `n_unique`, `top_k`, `mode` | 1.0, 3.3, 11, 5.6, 11 | 177, 188, 190, 181, 190 | 130, 140, 142, 133, 142 |
| The same: the mean `rank`, a `filter` by rank, Spearman's `corr` | 8.9, 8.9, 18 | 172, 178, **217** | **155**, **155**, **188** |
| The same: `cum_sum`, `shift` and `rank` over the key | 8.3, 9.5, 16 | 183, 188, 191 | 135, 140, 143 |
| The same: `sort`, `unique`, `unique(keep="none")` | 4.7, 2.3, 2.5 | 188, 194, 196 | 140, 146, 148 |
| A `sort` in which one row in 500 has 20 KB, and those sort together | 5.1 | 181 | 133 |
| One file: CSV, NDJSON, Parquet | 1.2, 3.8, 0.6 | 121, 132, 130 | 121, 132, 130 |
| One Parquet row group, with a dictionary of 20 million numbers, or of 5 million texts in random order | 9.1, 9.5 | 150, 152 | 150, **152** |
| One Parquet row group of a million rows and 100 columns | 4.1 | 152 | **152** |
| 100,000 files of one row: CSV, Parquet | 7.7, 11 | 130, 86 | 130, 86 |
| A `map_batches` that makes 1,000 rows of each, then a shuffle | 11 | 209 | **178** |
| An `explode` to 1,000 rows of each, after `range(blocks=)`, `repartition(1)` and `repartition(by=)` | 0.4, 0.5, 0.2 | 192, 192, 193 | 143, 143, 144 |
| The same between `repartition(by=)` and a function, and after a function | 0.9, 0.7 | 198, 197 | 148, 147 |
| After `repartition(by=)`, a join and a yielding function that make 1,000 rows of each | 0.3, 5.8 | 198, 204 | 149, **155** |

Bold figures pass the bound. A hot key's Spearman's `corr` passes 150 MB by 38, and in one run took a node past 214 MB. The expanding `map_batches`
passes it by 28, and the others by at most 5. The program itself held up to 222 MB for the 100,000 files, and otherwise up to 186.

### Growth

`python -m benchmarks.preprocessing.growth` starts from 3 million rows of 4 columns, half of them with one key, and takes ten
times the rows and then ten times the columns. In the cases with pairs, the hot key makes four for each row. The broadcast chain has ten times
the joins instead of the columns. It uses 4 nodes, held to 4 cores. Each case first runs untimed, and its first size is the median of three runs.
Times and ratios are given for both runs, and memory for the first size, ten times the rows and ten times the columns. Each of its eight parts took up to 100 seconds.

| Case | Seconds | Time ratio, 10× rows | Time ratio, 10× columns | Largest node, MB | Beside the store, MB |
|---|---|---|---|---|---|
| null inner join | 0.62, 0.69 | **13.3**, 10.9 | 9.3, 7.8 | 154, 182, 194 | 109, 147, 146 |
| null left join | 0.81, 0.79 | **15.2**, **14.4** | 11.1, 10.3 | 154, 176, 191 | 124, 145, 144 |
| null full join | 1.54, 1.58 | **13.8**, **12.6** | 9.8, 8.8 | 167, 184, 195 | 136, 145, 147 |
| null anti join | 0.20, 0.21 | 8.8, 8.3 | 4.1, 3.9 | 112, 133, 134 | 112, 131, 131 |
| hot semi join | 0.24, 0.26 | 9.6, 8.2 | 4.1, 3.8 | 116, 136, 123 | 116, 133, 121 |
| hot pairs, inner join | 1.27, 1.31 | **13.4**, **12.4** | 10.0, 9.6 | 180, 201, 199 | 133, 153, 151 |
| hot pairs, full join | 2.04, 1.69 | 11.5, **12.6** | 7.4, 8.2 | 184, 188, 192 | 137, 140, 144 |
| hot pairs, small sides | 0.59, 0.63 | 6.9, 6.2 | 6.3, 5.7 | 183, 186, 201 | 135, 138, 153 |
| hot right side, left join | 0.83, 0.94 | **16.2**, **12.3** | **13.2**, 10.4 | 157, 176, 197 | 124, 148, 149 |
| hot right side, full join | 1.20, 1.07 | **13.6**, **14.0** | 7.9, 8.6 | 179, 189, 185 | 132, 142, 137 |
| hot as-of join | 2.33, 2.31 | **16.7**, **16.0** | 9.4, 8.5 | 146, 181, 191 | 129, 135, 143 |
| hot mean | 0.18, 0.21 | 10.1, 8.4 | 6.4, 5.7 | 112, 131, 129 | 112, 130, 127 |
| hot median | 1.85, 1.41 | 11.1, **14.4** | 8.6, 10.9 | 180, 196, 199 | 132, 148, 151 |
| hot n_unique | 1.16, 1.06 | 11.2, 11.4 | 9.0, 9.3 | 177, 190, 185 | 130, 143, 137 |
| hot skew | 1.22, 1.01 | 9.7, 10.9 | 11.7, **13.3** | 173, 188, 188 | 125, 140, 140 |
| hot unique | 0.43, 0.32 | 10.4, 9.1 | 5.4, 4.6 | 161, 184, 179 | 113, 136, 135 |
| hot keep none | 0.45, 0.43 | **17.7**, **14.9** | 4.8, 4.1 | 168, 190, 181 | 120, 142, 133 |
| hot sort | 0.74, 0.60 | 8.1, 9.5 | 6.8, 7.3 | 161, 182, 175 | 114, 134, 126 |
| broadcast chain | 1.85, 1.76 | 4.8, 4.8 | 11.5, 10.5 | 178, 197, 182 | 123, 149, 133 |

Bold ratios are over 12.

- For `unique(keep="none")` and the as-of join, CPU time grows as fast as the time or faster, so idle cores are not the cause.
- One task finishes a hot key's median, `n_unique` or `skew`, so with ten times the rows they keep only 2.2 to 2.5 of the 4 cores busy. Joins keep about 3.3.
- A node grows by up to 49 MB, because the first size fills neither its store nor its executor's share. It stays within 214 MB,
  but three cases pass 150 MB beside the store, by up to 3.

## Windows

The input is computed once and stored. Only the columns that a window reads are sorted by key and order, and they are cut
into partitions anywhere, even within a key. A partition reads the nearest rows of its neighbours, or gets one row of state
from those before it. The results are then sent back to the stored rows. Aggregates run as a `group_by`, whose result is
broadcast or joined; straight after `read_parquet`, they read their columns again instead of storing the input.
If a sample shows that the keys hardly repeat, the rows are shuffled by key instead, and the results are sent back.

Windows with the same keys and order in one call share a sort, so put them in one `with_columns`. `explain()` shows each.

`python -m benchmarks.preprocessing.operators --rows 10000000 --only window asof` runs 4 nodes of 2 slots and one Polars 2.2
process on the same 8 cores, as for [the other operators](#speed). The figures are of release 0.3.0. The machine ran only this benchmark, in up to four parts at once.
Times include
reading, and are medians of three alternating runs. The rows' times are in no order, and one route has a third of the rows.

| Query | Polars, s | Kept, s | Ratio | Collected (worst), s | Ratio |
|---|---|---|---|---|---|
| `mean` and `std` of all rows | 0.16 | 0.39 | 2.4 | 0.59 (1.30) | 3.7 |
| `mean` over 1,000 keys | 0.21 | 0.47 | 2.3 | 0.65 (0.80) | 3.2 |
| `sum` over 2.5 million keys | 0.37 | 0.98 | 2.7 | 1.33 (1.36) | 3.6 |
| `shift` over routes | 0.85 | 2.06 | 2.4 | 2.39 (3.15) | 2.8 |
| `shift` over 2.5 million keys | 1.43 | 2.86 | 2.0 | 3.02 (4.13) | 2.1 |
| `shift` and `rolling_sum` over three airports | 1.66 | 2.79 | 1.7 | 3.01 (5.41) | 1.8 |
| `rolling_max_by` over routes | 1.29 | 2.24 | 1.7 | 2.54 (2.70) | 2.0 |
| `cum_sum` over three airports | 1.00 | 2.44 | 2.4 | 2.75 (2.82) | 2.8 |
| `rank` over routes | 0.88 | 2.88 | 3.3 | 3.27 (3.36) | 3.7 |
| `join_asof` by route with 10 million rows. Polars sorts the left side first | 2.36 | 2.78 | 1.2 | 2.81 (3.04) | 1.2 |

Drumline sorts rows that are in order already, so Polars' lead is larger on those.

In `python -m benchmarks.preprocessing.awkward_inputs --only hot`, one key has a third of 30 million rows, and each node has a
64 MB store. The largest node held 183 to 191 MB for `cum_sum`, `shift`, `rank` and `join_asof`, and 188 MB for `sort`.

## Parquet

| Input | Decoder |
|---|---|
| Files of up to 256 KiB, anywhere | Polars, for about 1 MiB of files at a time |
| Local row groups whose needed columns take up to 32 MiB | Polars |
| Larger row groups, and larger files on S3 | Arrow, in frames of about 8 MiB |
| Whatever Polars cannot decode, or would misread | Arrow |

The footer alone decides a file's types (`parquet_footer.py`), and what Arrow decodes is converted to them
(`parquet_types.py`). `parquet_groups.py` chooses the row groups of a split for both decoders, and
`parquet_statistics.py` leaves out those that Arrow need not decode.
`tests/data/test_parquet.py` writes seeded random files, and compares each way of reading them with the rows written.

On S3, column chunks that lie within 1 MiB of each other are fetched in one request of up to 8 MiB. A larger chunk is
fetched 1 to 4 MiB at a time. Each task makes one request at a time.

`python -m benchmarks.preprocessing.parquet_reading FOLDER PYTHON...` reads five columns on one thread, as an executor does. These
figures are from an AMD EPYC virtual machine whose other cores were busy, with Polars 2.2 and PyArrow 27. S3 is a
server on loopback. Times are medians of three alternating runs, with the worst in brackets, and vary by a third from
one series to the next. Memory is the whole process's peak, and includes guessing the types.

| Input | CPU s | MiB | Requests |
|---|---|---|---|
| 8 million rows in 8 files, in groups of 120,000 | 0.22 (0.23) | 144 | |
| The same with checksums | 0.31 (0.33) | 145 | |
| The same with an INT96 column | 0.26 (0.27) | 166 | |
| 8 million rows in one group | 0.32 (0.33) | 224 | |
| The same with an INT96 column | 0.32 (0.48) | 216 | |
| 2 million rows in groups of 1,000 | 0.23 (0.24) | 166 | |
| 5,000 files of 10 rows | 0.66 (0.71) | 142 | |
| S3: 8 files, in groups of 120,000 | 0.62 (0.69) | 255 | 52 |
| S3: groups of 1,000 | 1.61 (1.79) | 184 | 16 |
| S3: one group | 0.53 (0.63) | 233 | 128 |

An INT96 column in a large row group is decoded twice. [Parquet decoders](parquet-decoders.md) has what each check costs.

## Reading ahead

While a task parses, it fetches its next input. Folders that a filter rules out are not fetched. A test that calls a Python function rules out none, since it is asked about each row.

| Input | How far ahead |
|---|---|
| CSV and NDJSON on a disk, in files over 256 KiB | 96 MiB, into the page cache |
| CSV and NDJSON on S3, and Parquet objects of up to 256 KiB | 24 MiB of the executor's memory, in up to 16 requests of up to 8 MiB |
| Other Parquet files | Not at all. Their column chunks are read when they are needed |

## Embedding tables

These are steps of `examples/eta` with 16 workers on 8 logical nodes and 2,048 rows each, from `python -m benchmarks.training.tables DATA`.
The host had 32 AMD EPYC cores, which other jobs kept busy. Each range covers the medians of three alternating turns.

| Way | Step, ms | CPU of a member, ms | Memory of a member, MB |
|---|---|---|---|
| A table, NumPy | 18 to 20 | 13 to 15 | 323 |
| A table, PyTorch | 20 to 36 | 18 to 21 | 330 |
| TorchRec 1.8 on gloo | 78 to 110 | 41 | 367 |
| A whole sparse `nn.Embedding` with `average_gradients`, one turn | 229 | 125 | 1,343 |
| The same with DDP on gloo | 332 to 356 | 213 to 222 | 1,466 |

In one run of `python -m benchmarks.faults.table_restart DATA`, the members held 738 MB for the table's 576 MB. A snapshot adds one copy in the stores until it is saved.
With a checkpoint every 15 s, the longest step took 0.17 s. Steps went on 2.0 s after a node was destroyed.
