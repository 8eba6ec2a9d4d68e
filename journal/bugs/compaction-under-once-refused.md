# A restart was refused for a compaction under `dl.once`

**Found by** an independent check of the writes that start again (a model). 0.4.0 went on, and left the table as the tasks had written it.

**How it showed.** Tasks wrote a table, and the program compacted it under `dl.once`. After a restart the tasks wrote again, and `once` raised `ResumeError`.

**Cause.** [The guard](restart-undid-a-write-under-once.md) refuses any write under a finished key that has been undone.

**Fix.** A compaction's note has its steps, which are plain values, and `once` makes that write again without calling its function. Going on without it was rejected: the table would have its duplicates and another order, and so other sides of a split, in silence.
It must have read its whole folder with no options, and left files in the same folders as before. Otherwise a partition that is written anew would stand beside its own rows. The note has one more optional field, and such a write costs one more listing.

**Still open.** Any other compaction is refused as before: one that changes the partitions, uses `keep="none"`, has `storage_options` (no note may hold those), or is made by a task.

**Test.** `tests/data/engine/test_writes_under_once.py`, with an expected failure for a task's compaction, and `tests/formats/test_compaction_note.py`.
