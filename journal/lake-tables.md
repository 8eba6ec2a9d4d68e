# Reading Delta Lake and Iceberg tables

**Problem.** The manual advised passing a list of such a table's files. After a column was renamed and its name used again, that gave a sum of 449,985,005 in place of 5.

## Who decodes

`deltalake` and `pyiceberg` say which files are live, in the program. Executors decode them with the plain Parquet reader, so checksums, INT96, bounded frames and S3 retries exist once.
The libraries' own scans were not tried in executors: they take a file whole, where we cut it among tasks. A file's columns are found by field id or physical name, and turned into the table's inside the
same lazy query. Only a file with deleted rows is decoded without skipping, since its rows go by position.

`benchmarks/preprocessing/lake_scan.py` sums eight columns on four slots, in seven alternate turns. The host's load was 95 to 220, so CPU seconds are the figure to trust. Medians, with ranges:

| Files | | Plain Parquet | Delta Lake | Iceberg |
|---|---|---|---|---|
| 32 of 1,000,000 rows | CPU s | 5.53 (5.08-6.04) | 5.65 (5.28-6.49) | 5.51 (5.27-5.87) |
| | Wall s | 3.75 (2.79-4.76) | 4.16 (1.87-5.13) | 3.45 (2.21-5.88) |
| 2,000 of 2,000 rows | CPU s | 2.18 (1.81-2.43) | 2.50 (1.73-2.71) | 2.38 (1.97-2.89) |
| | Wall s | 1.10 (0.93-1.76) | 1.06 (0.89-1.60) | 1.40 (1.01-1.77) |
| | The reader's call, s | 0.05 | 0.11 | 0.22 |

## Which snapshot

- **One for the whole job** is the simplest rule, but a program that reads, appends and reads again would silently miss its own rows.
- **The nth call gets the nth call's** goes wrong when a restarted program skips finished days.
- **Chosen:** each call takes the newest, and notes it in the job's log under the table's id and the call's place, with its loop values. A restart finds it there.

A pin is one made-up file name with the table's id and state, so checkpoints stay small and the code that compares pins needs no change.
A resume in another job goes back to the run's snapshot only if the program has not scanned the newer one. Otherwise a mean that it had fitted by hand would meet the old rows unnoticed.

## Traps

- Delta's statistics drop microseconds and cut texts short, so their upper bounds are widened. Floats and decimals never prune.
- Iceberg gives a partition's time of day in microseconds, and Polars casts from nanoseconds. The first version pruned such files wrongly.
- An Iceberg rename makes no snapshot, so a state is a snapshot and a schema.
- Neither library writes deletion vectors, position deletes or Delta renames. The tests write those by hand, and the libraries' readers judge. No table that Spark wrote has been tried.
