# Two writers of one folder both succeeded

**Found by** an independent check of the file connectors (a model).

**How it showed.** A job that was started twice left each row twice. Two overwrites of an S3 prefix left both writers' rows. A compaction deleted a
batch that arrived after it had listed its input. All exited with 0.

**Cause.** The folder was checked only when a write began, the files to delete were listed only at its end, and nothing kept two commits apart.

**Fix.** [One writer commits at a time](../commits.md), and only if the folder has the files that it had before the write listed its input. It deletes
only those. The loser fails and changes nothing, so a compaction beside a steady producer now fails where it lost rows.

**Test.** `tests/data/test_commits.py`: `test_of_two_writers_that_overlap_exactly_one_commits`,
`test_a_write_to_a_partition_and_one_to_its_table_exclude_each_other` and `test_a_file_that_came_during_the_write_is_not_deleted`.
