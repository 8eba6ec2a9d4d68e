# A task that raised appended twice through memory

**Found by** an independent check (a model).

**How it showed.** The task read the table with Polars, wrote it back with a new row, raised, and did so again.

**Cause.** After an exception, rows from memory were trusted not to stem from the folder.

**Fix.** They are trusted only if the times of access show that nobody has read its files. It costs a refusal for other rows on S3, on a network's file system, or after the task has checked its own output.

**Test.** `tests/data/engine/test_workers_appends.py`.
