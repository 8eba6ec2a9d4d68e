# A task that ran again repeated its write

**Found by** a reading of the write's commit (a model).

**How it showed.** A task doubled a column in place, and its worker died before it returned. The next run doubled it again, with exit code 0. A write without `overwrite` was refused for its own files.
A task whose stored result was lost ran again much later, and put its old rows over a newer task's. The tasks of a restarted program doubled it again too.

**Cause.** Only a submitted program had a log of its writes. Each run of a task took a fresh tag, and knew nothing of the runs before.

**Fix.** Before a write, a task notes its folder and tag with the program, which gives back the notes of its earlier runs and of the tasks that those called. A write that would read what it, or a later one, has already
written is refused, since the task's other reads have seen the new rows too and the right result cannot be known. So are other rows from memory over its own, unless `retry_exceptions` asked for a new try.
Any other write is made again, so a task that clears its folder or fetches new files still works. A task that had finished leaves a folder with rows alone.
Passing over every committed write was rejected: a retry after a failed check would have kept the bad rows. It costs one call to the program for each write, and a counter for each task.
The notes end with the program's attempt, so a worker's write that changes its own input also puts the job, the `dl.once` keys under which it was started and the attempt in its files' tag. A later attempt's such write under the same keys is refused.
A compaction changes no row, so it is always allowed. Counting a filter as one was undone, since its bound may come from the rows.

**Test.** `tests/data/engine/test_repeated_task_writes.py`.
