# A night costs its window

## The problem

Logs lie on S3 as years of daily partitions, and a night reads the last 28. Release 0.7.0 listed the whole table twice, pinned all of it, cut all of it into
splits, and left it to the tasks to skip folders. An independent check (a model) found what that cost:

- One day of 2,400 folders took 13 to 16 s of CPU, since each task parsed a CSV text for each key of each folder that it skipped.
- In a table that Drumline had written, the key counted as a column of the files, so all 365 were opened: 7.6 times Polars' requests.
- A damaged day stopped every query, and a new day stopped every resume, because the run's fingerprint had all files.

## The design

**The pin has only the window.** `pin` optimises the plan, takes each scan's filter apart, and keeps what is known of the keys. The search asks that at each
level of folders. A folder is left out only if its name proves that no scan wants it: a name that does not parse, or lacks the key, stays in. Cuts,
fingerprints and stored calls all come from the pin, so they follow without code of their own.

**The reader takes a survey.** A dataset has its types before it has a filter. So `read_parquet` enters about ten partitions from first to last, and takes the keys'
types from the names of all. What is wrong in a sampled partition is set aside, and raised by the first pin that has that file. Where samples differ, the newest
that agrees with another decides, so neither an old mistake nor tonight's does.

**The record keeps the types.** A new day may widen a column, which changes the fingerprint. When a resume is refused for its data, the driver gives each
source the types that the record has, and asks again. For a record of 0.7.0 it rebuilds the source from the saved listing instead, if that
has the same files in the window, and cuts all of it as before.

| Question | Chosen | Rejected |
|---|---|---|
| Where the types come from | A survey that knows no filter | The window's own files. A filter would then change the schema of the dataset that it is applied to |
| How to list S3 | Recursively. If the first page of 1,000 is full, folder by folder | Always by folder: 28 listings where one does, for 28 files. Always recursively: a page for each 1,000 files of history |
| An inner key's type | All names, if that takes up to 512 listings on a disk or 32 on S3. Otherwise the sampled ones, and a pin refuses a name that would have changed it | Only the sampled ones, which refuses a table where one country's codes have leading zeros |
| A key that the files hold | Not pruned | Going by the folders, as Polars does. A late row in tomorrow's folder would vanish from a query that had it in 0.7.0, with no error |
| Writes of 0.7.0, which only count their partitions | A pruned folder counts as present. If the count is still short, the whole table is listed | Not looking for such losses under a filter |

The fourth choice costs speed for tables from Polars' `partition_by`, which holds the key in each file. They are still listed whole, and each footer is read.
If no sampled file holds a key, the folders decide. A file that holds it after all, with another value, is refused when it is read. It cannot be seen
while its folder is pruned. The rule has since been made [independent of the sample](bugs/a-sample-decided-results.md).

## What was wrong at first

- `filter(a, b)` pruned nothing, in 0.7.0 too. It becomes `all_horizontal`, and only `a & b` was taken apart. The window now uses the optimiser's own rules, which also find `a | b` in `(a & x) | (b & y)`.
- The survey looked again after any error, to set a bad partition aside. That doubled the wait for a store that was down. It now does so only if it has met partitions.
- One reader serves several windows, such as training and validation. The listing remembered only its last pin's inodes and ETags, so it now keeps those of the other windows too.
- A write that replaces the table that it reads checks for files that came in between. Outside the window all would have looked new, so that check lists the same window.

A function that holds a large partitioned reader has another digest than in 0.7.0, since other files are sampled. Such a run is refused, and not resumed wrongly.

## Figures

The host had a load of 110 to 190 on 32 cores, which raises Drumline's CPU time more than that of one Polars process. The store was SeaweedFS on loopback.

| | Drumline | Beside | Ratio |
|---|---|---|---|
| Requests for 28 of 365 days, one small file each | 53 | Polars, 45 | 1.18 |
| The same, in a table that Drumline wrote | 66 | Polars, 45 | 1.47 |
| Requests of `benchmarks.preprocessing.lake_night --gb 2`, with 4 files a day | 334 | Polars, 354 | 0.94 |
| Its CPU seconds on 2 nodes of 2 slots, in two runs | 21.9 and 22.9 | Polars, 9.5 and 9.1 | 2.3 and 2.5 |
| CPU seconds for one day of 2,400 local folders, in three runs | 0.176 to 0.182 | That day alone, 0.106 to 0.108 | 1.7 |

Not asking S3 for table logs that a listing has ruled out took the first two from 61 and 76. Surveying each inner name once took the last ratio from 2.1 to 1.7.
The written table costs more because a window has only some of a write's files, and so is listed a second time, to rule out a commit under way.

The CPU time of `lake` misses its aim of 1.5. Its history is four small files a day, so the gap is not the listing's. It was not profiled.
Runs that a real 0.7.0 began on plain and written tables resumed to the same bits, also after a day was added.
