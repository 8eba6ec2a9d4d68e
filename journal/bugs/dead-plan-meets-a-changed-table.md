# A dead write's plan was carried out in a table that had since been repaired

**Found by** an independent check of the new commit (a model).

**How it showed.** After a kill in the moves, the table was restored from a backup. The next write moved 298 of the dead one's files in. A reader also
deleted a newer file that had an old file's name. No release had this bug.

**Cause.** The plan was checked only after its moves, and named old files by name alone.

**Fix.** It is dropped before any move unless all of its files, markers and old files are still there, and it deletes an old file only if that is
unchanged.

**Test.** `tests/data/test_commits.py`: `test_a_dead_write_does_not_go_on_in_a_table_that_was_restored` and
`test_a_dead_write_deletes_no_newer_file_of_an_old_name`.
