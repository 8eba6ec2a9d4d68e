# A partition's writer deleted the marker of a commit that it could not see

**Found by** an independent check of the new commit (a model).

**How it showed.** With a grant for one partition only, an overwrite succeeded. The next reader completed a dead write of the whole table, and the
partition had both writes' rows. No release had this bug.

**Cause.** Any marker that was left after the visible commits had been settled counted as an old file.

**Fix.** A marker says where its plan is. A writer completes that plan first, or fails if it may not.

**Test.** `tests/data/test_commits.py`: `test_a_partition_is_not_written_under_a_commit_that_it_cannot_see`.
