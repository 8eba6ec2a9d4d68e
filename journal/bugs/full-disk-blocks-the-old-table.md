# A full disk left a marker that blocked the old table

**Found by** an independent check of the file connectors (a model).

**How it showed.** The disk filled as the commit made its partitions' folders. No file had moved, but last night's table was refused as truncated.

**Cause.** The marker went in before the folders were made, and was never taken back.

**Fix.** The folders, the markers and the plan are all made before the commit is decided. After that it only renames and deletes. Readers say what a
marker is.

**Test.** `tests/data/test_commits.py`: `test_a_full_disk_leaves_the_old_table`.
The script that first showed it gives its disk 38 inodes. Since [each write stores a refusal](dead-write-on-a-full-disk.md), which takes two, its first write no longer fits and there is no old table to check. A second reader (a model) found that it passes with each count from 40 to 72.
