# A table that had lost a partition's only file was read as whole

**Found by** an independent check of the manual's limits (a model).

**How it showed.** `count()` gave 600 of 900 rows.

**Cause.** Files were counted only in folders that still had one, since a partition may be dropped.

**Fix.** Each partition has a [slip](../slips.md). A folder with a slip and no data has lost its files, on S3 too. A table of 0.6.0 has no slips, so it is refused if it lacks partitions and has a folder that was [emptied since](empty-folder-shut-an-old-table.md). A folder that is lost whole cannot be told from one that was dropped, and on S3 nor can a lost file of 0.6.0.

**Test.** `test_a_partition_that_has_lost_its_only_file_is_refused` and the three tests after it, in `tests/data/test_whole_tables.py`.
