# An empty folder shut a table of 0.6.0

**Found by** an independent check of the fix for lost partitions (a model).

**How it showed.** After a partition was dropped, the table was refused for a folder that an overwrite had emptied.

**Cause.** 0.6.0 noted how many partitions it filled, and not which. So any empty folder might have been the missing one.

**Fix.** A folder's time says when it lost its last file. It is no damage if that was within a minute of the receipt, and a folder above has changed since. So a file that was lost in that minute, before another partition was dropped, goes unnoticed. After a commit that took longer, the table is still refused by name.

**Test.** `tests/data/test_whole_tables.py`: `test_a_partition_may_be_dropped_from_a_table_of_0_6_0_with_an_empty_folder`.
