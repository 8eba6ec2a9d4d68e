# A copy that had lost a partition's files was read as whole

**Found by** an independent check of the marks on [partitions' folders](../slips.md) (a model).

**How it showed.** After `cp -r`, a partition lost its files. A glob over the copy gave 500 of 600 rows.

**Cause.** `cp -r` drops extended attributes, and a folder without its mark counted as one that was made after a drop.

**Fix.** The receipt gets the mark too. A folder's missing mark counts only while the receipt has kept its own. It costs one call for each write.

**Test.** `tests/data/test_whole_tables.py`: `test_a_copy_without_extended_attributes_shows_a_partition_that_has_lost_its_files`.
