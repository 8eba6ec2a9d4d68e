# Another library's read above a finished rewrite got the new rows

**Found by** an independent check (a model) of 0.6.0.

**How it showed.** A program took a table's mean with Polars, and centred the table in `dl.once`. After a restart it reported a mean of 0.

**Cause.** Drumline keeps the answers of its own queries above a write, but saw no other read.

**Fix.** The first rows are gone, so the restart is refused when it comes to pass over that write. A later attempt asks `fanotify` for the opens of the write's files. `inotify` would not do, since it cannot tell the program from the workers on its host. Drumline's own opens all raise Python's audit event, and are taken off the count. A write from memory that comes again with equal rows passes, since those were compared.

**Cost.** A program that only prints the table above its rewrite is refused too. What it did with the rows before it came to the write is not undone.

**Still open.** Reads by a task. [Those of a child process](child-read-a-rewritten-table.md) are refused. Reads on S3 or without `fanotify`, reads above a write that a task or a gang made, and another library's own write, which leaves no receipt.

**Test.** `tests/data/engine/test_early_opens.py`, where the task is an expected failure.
