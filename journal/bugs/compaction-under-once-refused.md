# A restart was refused for a compaction under `dl.once`

**Found by** an independent check of the writes that start again (a model). 0.4.0 went on, and left the table as the tasks had written it.

**How it showed.** Tasks wrote a table, and the program compacted it under `dl.once`. After a restart the tasks wrote again, and `once` raised `ResumeError`.

**Cause.** [The guard](restart-undid-a-write-under-once.md) refuses any write under a finished key that has been undone.

**Fix.** The tasks' writes now have [receipts](../receipts.md), and are not made again. In an earlier trial the compaction's note had its steps, and `once` made that write again without its function. An independent check (a model) wrote another partition after the compaction. The second `unique` saw those rows too, and deleted some for good, so it was undone.
Going on without the compaction was rejected: the table would have its duplicates and another order, and so other sides of a split, in silence.

**Test.** `tests/data/engine/test_writes_under_once.py` has the test, and the one that the trial broke.
