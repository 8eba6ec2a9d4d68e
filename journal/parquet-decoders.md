# Two Parquet decoders, one answer

**Problem.** Polars decodes a row group at once, so 0.2.0 gave large row groups, and S3 files over 256 KiB, to Arrow.
Nothing compared the two. Arrow wrapped Spark's 9999-12-31 around, so a filter on it kept no row. Zones, units and
`date64` changed with the size of the row group, and our own Int128 output could not be read back. Polars was no safe
reference either: it clamps far INT96 times to 2262, reads no rows if the footer's total is 0, and ignores checksums.

| Option | Verdict |
|---|---|
| Polars alone | Memory grows with the row group, and its misreadings stay |
| Arrow alone | It needs the same conversion to Polars' types. Local frames would be cut elsewhere, so saved runs could not resume |
| Both, with a cast of Arrow's result | A cast cannot bring back a wrapped year, and Arrow refuses a file whose hint names Int128 |
| **Both, with types from the footer and a guard on each** | Chosen. Arrow also takes over whatever Polars fails on or would misread |

These were compared by reasoning. The property test holds each route to the rows that were written, not to another
decoder. It runs 120 seeds; 1,180 more passed once on the three local routes. Files from DuckDB, pandas and PyArrow with
unusual types then found what the generator could not: Polars renames a column called `""` when it takes an Arrow table,
and both routes turn the time 24:00:00 into null. The first is fixed. The second is now refused.

## INT96

| Option | Verdict |
|---|---|
| Always microseconds, as Spark reads it | Drops nanoseconds, and changes the type under every existing program |
| Always nanoseconds, and refuse far times | The usual "valid for ever" table would need an option |
| Scan the column before choosing | Reads the whole input in the driver |
| **Nanoseconds, unless a sample has a far time** | Chosen. A far time outside the sample is an error that names the override |

Polars marks a far time with the largest integer, so its result costs one `max` to check. Arrow gives no sign, so it
decodes such a column in both units. For one large row group, that took 0.9 to 1.8 times 0.2.0's CPU time in five
noisy series. The sample adds about 20 MiB to the program, not to executors: with `schema=`, which skips it,
the peak was 147 MiB against 166.

## What the checks cost

Figures are from `benchmarks/preprocessing/parquet_reading.py`: CPU seconds, medians of three, and peak MiB, on a busy machine.
The first version is commit `aa04ee5`. The last column is from a later series, in which 0.2.0's own peaks were about 6 MiB
lower.

| Input | 0.2.0 | First version | Now |
|---|---|---|---|
| 5,000 tiny files | 0.59 s, 146 | 1.18 s, 180 | 0.66 s, 142 |
| One large row group | 0.27 s, 228 | 0.37 s, 232 | 0.32 s, 224 |
| Groups of 1,000 rows | 0.23 s, 170 | 0.24 s, 181 | 0.23 s, 166 |
| Pages with checksums | 0.22 s, 149 | 0.29 s, 152 | 0.31 s, 145 |

- Tiny files had their footer parsed by both libraries, and kept. Now neighbours with the same schema text share one
  description of their columns, and the footer is dropped.
- I took the 11 MiB for small row groups to be the chunks' metadata objects. Dropping them changed nothing. The cause was
  that PyArrow's `metadata.schema` makes a reference cycle, which kept the sampled footer alive.
- Arrow decodes any bytes as text, and Polars trusts them. Text is now validated, with a quicker test for ASCII.
- Checksums cost what `zlib.crc32` and a second read of the bytes cost. A faster CRC library was not tried.

## Writing checksums

Polars cannot write page checksums, so our own output was the one input that we never checked. These are milliseconds of
CPU time for one file of 3 to 12 MB, with one thread on a busy machine, as the range of five runs.

| Columns | Polars writes | Arrow, all dictionaries | **Arrow, dictionaries where a sample repeats** | Reading Polars' file | Reading the new one |
|---|---|---|---|---|---|
| Eight of random floats, and an id | 35–69 | 280–403 | 55–65 | 22–33 | 29–39 |
| Keys, numbers and times | 86–103 | 67–115 | 74–80 | 27–41 | 25–28 |
| Distinct texts | 79–103 | 49–61 | 43–71 | 21–36 | 18–25 |
| Arrays of 32 floats | 36–41 | 77–106 | 50–61 | 21–35 | 22–28 |

So floats take up to 1.6 times as long to write, and texts less time than before. The files are between 16% smaller and
3% larger. Computing a CRC of Polars' bytes cost only 1 to 5%, but putting it into the pages would mean rewriting every
offset in the footer with Thrift code of our own. That was not built.

## Requests to S3

0.2.0 fetched each column chunk alone. For 8 files with five columns:

| Design | Requests | CPU s | Peak MiB |
|---|---|---|---|
| 0.2.0, through Arrow's S3 client | 1,038 | 0.88 | 208 |
| Prefetch 32 MiB of whole row groups (`aa04ee5`) | 28 | 0.82 | 303 |
| One span of 8 MiB, in a layer above the S3 reader (`20edb75`) | 52 | 0.76 | 274 |
| **One span of 8 MiB, in the S3 reader** | 52 | 0.62 | 255 |
| The same with spans of 4 MiB, one run | 92 | 0.80 | 247 |
| The same without coalescing, one run | 380 | 1.15 | 240 |

The layer held each span a second time, so the S3 reader is now only told which ranges to expect. Coalescing costs
15 MiB. The rest of the rise over 0.2.0 is there without it; the S3 client was replaced in between, and that share was
not traced. On a file of 99 MB and 50 columns, a cluster makes 22 requests, where 0.2.0 made 1,006 and Polars makes 21.

## Beside 0.2.0

[The page of figures](operator-figures.md#parquet) has the method.

| Input | CPU s, 0.2.0 | CPU s | MiB, 0.2.0 | MiB | Requests, 0.2.0 | Requests |
|---|---|---|---|---|---|---|
| 8 million rows in 8 files, in groups of 120,000 | 0.22 (0.23) | 0.22 (0.23) | 143 | 144 | | |
| The same with checksums | 0.21 (0.21) | 0.31 (0.33) | 143 | 145 | | |
| The same with an INT96 column | 0.22 (0.22) | 0.26 (0.27) | 143 | 166 | | |
| 8 million rows in one group | 0.28 (0.28) | 0.32 (0.33) | 222 | 224 | | |
| The same with an INT96 column | 0.36 (0.43) | 0.32 (0.48) | 203 | 216 | | |
| 2 million rows in groups of 1,000 | 0.22 (0.23) | 0.23 (0.24) | 164 | 166 | | |
| 5,000 files of 10 rows | 0.68 (0.75) | 0.66 (0.71) | 139 | 142 | | |
| S3: 8 files, in groups of 120,000 | 0.89 (0.89) | 0.62 (0.69) | 202 | 255 | 1,038 | 52 |
| S3: groups of 1,000 | 2.20 (2.26) | 1.61 (1.79) | 160 | 184 | 2,021 | 16 |
| S3: one group | 0.56 (0.67) | 0.53 (0.63) | 233 | 233 | 375 | 128 |

Release 0.2.0 did not check checksums, INT96 years or the UTF-8 that Arrow decodes. An INT96 column in a large row
group is decoded twice; in other series, that input took 1.4 to 1.8 times as long as in 0.2.0.
