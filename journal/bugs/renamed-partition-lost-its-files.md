# A renamed partition that had lost its files was read as dropped

**Found by** an independent check of the move of [slips](../slips.md) (a model).

**How it showed.** `day=1` was renamed to `day=7` and lost its file. The table was read without it.

**Cause.** On a disk the slip no longer lay in its partition, and knew only the digest of the old name.

**Fix.** The folder's extended attribute, which a rename keeps, now names the write. An empty folder with the mark of the table's newest write has lost its files. A later overwrite is another write, so the folders that it empties pass. It costs one call for each empty folder.

On a file system without extended attributes, such a folder is like one that an overwrite emptied beside a dropped partition. So is a new partition that was moved in from another table. Both count as [a lost folder](lost-folder-looks-dropped.md).

**Test.** `tests/data/test_whole_tables.py`: `test_a_renamed_partition_that_has_lost_its_files_is_refused`, and the test after it.
