# Writing Delta Lake tables

**Problem.** A table could not grow by a day or take a correction. A study of a second night had to send its rows through the program to `deltalake`, or loop over folders with a commit for each.

Executors now write the files, straight to their last place, and the program has `deltalake` make one commit. Nothing is moved or copied, and the format for plain Parquet is unchanged.

## Exactly once

| Option | Result |
|---|---|
| A transaction id in the commit | The library does not look at it, so a repeat doubled the rows |
| Check the id, and let the library retry | Its conflict check knows nothing of a merge's keys. Opening the table again first lost another writer's row |
| **Check the id, and offer only the next version of that same handle** | Chosen. Each version has one commit, so whoever is late fails, opens the table again and finds the id |

The id's version is a random number of the attempt. So the log also says whose files are live, and the other attempts' folders can be deleted.

An error from the library decides nothing: only the log does. That was tested by accident. The tests' store gave no ETag, so the library failed after each commit that it had made, and each write still counted once.

Each offer is first noted in the job's log, which refuses a replaced process. To report "not made", a later process commits an empty version under the offered number, so that a paused writer cannot make it afterwards.
If that write was to create the table, an empty table is left. Finishing the dead writer's commit was considered instead, but a question about a write would then change the rows.
A missing id is no evidence if the table was made anew or moved away, or if it forgets old ids and the offered version's file is gone. The stored call then fails.

## Conflicts

One rule serves all modes: **a write may follow a version if it would replace the same files there as in the version that it read.** For an append that is no file, for an overwrite those of its partitions, and for a merge those that hold its keys.
A merge searches only the files that have come since. Failing on any other commit would be simpler, but an unrelated append would then stop a night.

A stored call keeps the version of its `dl.later`. Taking the newest would let a retry of an old night undo a later correction, with exit code 0. The price is that a compaction in between needs `--redo`.

Six threads made 72 appends and read-and-increment merges on three keys, beginning with no table. All 40 appends were there once, 15 merges were refused, and the counters equalled the 17 that were not.

Three merges of 400,000 rows and an append, as steps, gave the same rows in the same order on a disk, in SeaweedFS, and in SeaweedFS with a node killed.

## Traps

- **A removal is matched by the path's spelling.** The library escapes the path anew, so a file that another writer logged as `x%2Dy` stayed live beside its rewritten rows, with no error. Such a file is refused. So is one with a deletion vector, which the library's removal cannot name.
- **Random file names would change the model.** The reader takes files in the order of their paths. So a write's folder begins with the table's next version, and a file's name with its task's number.
- An empty filter of partitions empties the table. We never pass a filter, and name each removed file.
- The library maps `UInt8` to a signed byte, and nanoseconds to a type that few readers have. We choose the types, and check each cast by casting back.
- An empty text in a partition comes back as null.
- The library wrote no checkpoint in 56 versions, until it was given its default hook explicitly.
- Statistics have bounds only for integers, dates, times and texts of up to 32 characters. The upper bound of a time is rounded up to the millisecond.

## Speed

`benchmarks/preprocessing/delta_write.py`, on a disk with four slots. Medians of five alternate turns, with ranges. The host's load was 27 to 39 on 32 cores, so CPU seconds are the figure to trust.

| Rows | | `write_parquet` | `write_delta` | A merge of 0.05% of the rows, all recent |
|---|---|---|---|---|
| 16 million | CPU s | 8.89 (8.50-8.98) | 9.23 (8.39-9.44) | 1.25 |
| | Wall s | 3.28 (2.57-3.83) | 2.76 (2.43-3.35) | 0.54 |
| 16 million in 28 days | CPU s | 9.99 (9.63-10.80) | 10.43 (10.05-10.79) | 1.36 |
| | Wall s | 3.26 (2.94-3.47) | 3.10 (2.96-4.00) | 0.66 |
| 1,000 | Wall s | 0.13 (0.13-0.22) | 0.12 (0.11-0.15) | 0.33 |

## An independent check (a model)

It lost, doubled and changed no row.

| Tried | Result |
|---|---|
| 155 random histories of eight operations, ours and the library's (append, delete, compact, checkpoint, full vacuum), with 13 types of key and odd partitions | Each equalled a Polars model, through four readers with filters |
| Merges of 6 million float keys with NaN, -0.0 and nulls, and of 2 million texts that share 70 characters | Equal to the model |
| The library's delete, update, merge, overwrite and compaction, begun before our merge | It saw each conflict |
| A commit's PUT held while its process was killed and retried, its answer lost, or a rival's put first, also for a creation | Once each time |
| A power cut that leaves the commit empty | Readers take it for a commit of nothing, and the write is made again. If it was the table's first, the table is refused until that file is deleted |
| A table that forgets its ids at once | The write fails in doubt, and is not repeated |

It found [a broken change data feed](bugs/delta-removal-without-partition.md), [files left unsynced](bugs/delta-log-partly-synced.md) and [a needless doubt](bugs/delta-stop-taken-for-the-write.md).

## Not tried

Spark, Amazon's S3, and DuckDB's own Delta extension. The tests give DuckDB the library's Arrow dataset.
