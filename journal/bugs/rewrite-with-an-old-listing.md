# A rewrite deleted files that its old listing lacked

**Found by** an independent check of a recorded history (a model).

**How it showed.** A compaction lost to a producer, and the program was lost later, in training. The next attempt compacted the first attempt's files and deleted all the others: 30 rows became 10, with exit code 0.
Rows from `materialize()`, or a side of a split that had been used before, did the same with no fault.

**Cause.** The commit relied on the input being listed after the folder. A restarted program puts back its earlier listings, and those two keep theirs.

**Fix.** A write lists again each source that reads its own folder. A restarted program then takes the new listing. Otherwise a file that the rows lack stops the write, unless the program wrote it itself. It costs a rewrite one or two listings.

**Test.** `tests/data/engine/test_rewrites.py`.
