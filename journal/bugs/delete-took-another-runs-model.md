# Deleting an older run deleted the newest too

**Found by** an independent check of the operator's tools (a model).

**How it showed.** r2 resumed r1 with nothing to add. `checkpoints delete r1` removed r2's model from every node and the backup.

**Cause.** Both records named one artifact, and the deletion dropped every user of it in silence.

**Fix.** The deletion is refused, and names the command that deletes them all. The command deletes the newest first. Keeping the
artifact for its last user would have made `delete` report a deletion that had not happened.

**Test.** `tests/control/test_copies.py`: `test_a_checkpoint_is_not_deleted_under_a_run_that_resumed_it`.
