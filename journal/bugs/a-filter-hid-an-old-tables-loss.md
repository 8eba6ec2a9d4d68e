# A filter hid an old table's loss

**Found by** an independent check (a model), which compared pruned and whole reads of tables that 0.5.0, 0.6.0 and 0.7.0 had written and that had then lost a file or a folder.

**How it showed.** A table of 0.5.0 had lost `day=11`. Every query was refused, except `filter(day=11)`, which gave no rows. With 0.4.0's names, so did a filter for that day and the days before it.

**Cause.** Those releases count a write's files only in the files' names, over the whole table. The whole table was listed only if the filter's own files fell short of their count. A filter may keep no file, or only those with the first numbers.

**Fix.** A pruned search counts the whole table once it has seen any file of such a write. If it has found no file, receipt or slip, it looks into one other partition for that. An empty window on a foreign table so costs one more partition's listing.

**Test.** `test_a_filter_does_not_hide_the_lost_partition_of_an_old_table` in `tests/data/test_partitions.py`.
