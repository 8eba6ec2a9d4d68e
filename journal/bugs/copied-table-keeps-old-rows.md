# A copy of a half-committed table was read as a mixture

**Found by** an independent check of the repairs to the commit (a model).

**How it showed.** An overwrite was killed as it deleted old files, and the table was copied with `cp -r`. The first reader of the copy removed the
markers, and got old and new rows together. No release had this bug.

**Cause.** An old file with another time was spared as a newer one, and the commit went on.

**Fix.** Such a file may be either, so the plan is dropped and its markers stay. Readers then refuse the folder by name.

**Test.** `tests/data/test_commits.py`: `test_a_copy_of_a_half_committed_table_is_not_read_as_a_mixture`.
