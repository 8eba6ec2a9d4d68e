# Which commits a write may undo

**Problem.** An overwrite, a merge or a `keep(exists="replace")` was refused only if its plan still read the table, or its
process had called `dl.kept`. Rows that went through `collect`, `keep`, a task, a stated version or an earlier step
silently undid another job's commit. Three independent checks (models) found that.

**Options.**

| Option | Why not |
|---|---|
| Carry the version with the rows | A Polars frame, a NumPy array or a file carries nothing |
| The job's newest read counts | A second read, such as a count, hides what the first has missed |
| The job's first read counts for ever | A job that reads, mends and writes in a loop is refused for commits that it has seen |
| Any write of the job clears its reads | An append, or a write to one day, hides a commit to another day |
| A read counts for the whole table | A job that has read day 1 may not rewrite day 2 from a fresh read. This was the first fix |
| A write and a new read clear all reads | A job that writes day 1, counts the table and writes day 2 undoes a commit to day 2. So was this |

**Choice.** `data/seen.py` notes each query among the job's facts, with the partitions that its filters keep. So it counts in
every step and process, and `--redo` drops it. The oldest read of a partition is the base. It is cleared only by a write of that
partition, or a refusal, that is followed by a new read. A plan that reads the table itself, and otherwise only files, is judged by
its own read. Otherwise a count in an early step would refuse a later step's sound rewrite in every retry.

For Delta, the versions since the base are cut into runs of other jobs' commits, and a run conflicts if it changed the files
that the write replaces. A compaction between the read and the write does not count. A table goes by its resolved place, since
a copy has the same id. Rows whose plan reads the table also conflict with the job's own later commits, as in 0.8.0: there it
is certain that they would undo them.

`write_parquet` had the same hole. Its version was first the number of the table's newest receipt, which a tester (a model) got
past in eight ways, such as a drop or a write to a partition's own folder. It is now a digest of the names in each folder.

**Costs.** Each query of a Parquet or Delta table, `dl.kept` and `keep` makes up to three round trips to the controller.
`read_delta(version=)` also opens the newest version. A job that reads a partition only to count it, and later overwrites it
with other rows, is refused if another job has changed it in between.

**What is left.** These are believed to have seen the table:

- A job that replaces a partition, reads it again, and then writes rows from its first read. A merge whose key has no partition's column counts as replacing all.
- A plan that reads the table, and also files to which the job had written older rows of it.
- A Parquet query beyond its last 2,000 folders, since a job's log must not grow with its input.
- A query of named files, if another library only adds a file beside them. Listing their folders would see it, but one named file may have a million neighbours. So the read notes which write made them, which tells of each commit.

## Changes by hand

The seeded model of a table, `tests/data/test_table_model.py`, deletes and restores files by hand between its writes. Those changes look like another job's, so all six seeds met the refusal.
The model now accepts it only for a folder whose files were put back by hand, checks that nothing was written, reads again and repeats the write. The seeds' histories are unchanged.

A deleted folder is no longer refused, since a commit leaves a receipt and takes the partition's slip out, and a hand does neither. The price is that a write may bring back a folder which another library has deleted, as in 0.8.0.
An added file is still refused: the job's own call of Polars and another job's leave the same bytes, and the write would delete those rows.
