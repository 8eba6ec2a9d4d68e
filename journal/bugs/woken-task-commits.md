# A task that had been replaced woke and committed its write

**Found by** an independent check of the file connectors (a model).

**How it showed.** A machine paused for a few seconds while a task was in `write_parquet`. The task ran again elsewhere. The first run then woke and
doubled the rows, or put an older version over a newer one on S3.

**Cause.** The controller confirmed only the job's attempt, which both runs share.

**Fix.** A worker also sends its lease and its node's incarnation, and is refused if either is over. It asks after it has said that it is closing, so
a successor that begins later sees it, and stops or finishes it.

**Test.** `tests/data/engine/test_replaced_writers.py`: `test_a_task_whose_node_was_declared_dead_cannot_commit`.
