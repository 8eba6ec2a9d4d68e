# A dead write's files could not be removed from a full disk

**Found by** an independent check of a recorded history (a model).

**How it showed.** A writer was killed, and its staged files filled the disk. Every later write failed until someone deleted the hidden folder.

**Cause.** A rival stores a refusal before it deletes anything, and that needed room.

**Fix.** Each write stores its own refusal as it opens, and a rival only renames that. Deleting the staged files first was rejected, since a live writer could then be cut off in mid-commit. It costs one small file and two syncs.

**Test.** `test_a_dead_writes_files_are_removed_from_a_full_disk` in `tests/data/test_commits.py`.
