# A partition that was moved aside and emptied shut its table

**Found by** an independent check of [the folders' marks](renamed-partition-lost-its-files.md) (a model).

**How it showed.** After `year=0` was renamed to `_old` and its files were deleted, the table was refused as one that lacks rows.

**Cause.** A reader looks into such a folder only to see whether it holds data. The empty partitions that it met there counted as the table's, and still had the write's mark.

**Fix.** They count only if the reader was told to read leftovers. It costs nothing.

**Test.** `test_a_partition_may_be_emptied_after_a_move_to_a_hidden_folder`.
