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

**Choice.** `data/seen.py` notes each read among the job's facts, so it counts in every step and process, and `--redo` drops
it. The oldest read is the base. Reads are cleared only by a write or refusal that is followed by a new read.

For Delta, the versions since the base are cut into runs of other jobs' commits, and a run conflicts if it changed the files
that the write replaces. A compaction between the read and the write does not count. A table goes by its resolved place, since
a copy has the same id. Rows whose plan reads the table also conflict with the job's own later commits, as in 0.8.0: there it
is certain that they would undo them.

`write_parquet` had the same hole. Its version is the number of the table's newest receipt, which each query notes. A plan that
reads the old files lists them anew, and is judged by that list alone.

**Costs.** Each query of a Parquet folder, `read_delta`, `dl.kept` and `keep` makes a round trip to the controller. `read_delta(version=)` also opens the
newest version. A job that reads a table only to count it, and later overwrites it, is refused once if another job has changed
those rows in between.

**What is left.** A job that writes, reads again, and then writes rows from its first read is believed to have seen the table.
A Parquet table shows only the last 32 of Drumline's writes through its own folder. Noting each file that was read would show
all, but the job's log would grow with its input.
