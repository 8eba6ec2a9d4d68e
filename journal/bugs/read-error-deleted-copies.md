# Three seconds of read errors deleted every copy

**Found by** an independent check of suspected losses of checkpoints, records and backups (a model).

**How it showed.** A disk returned EIO while a model was loaded. All three holders unlinked their intact copies.

**Cause.** A node deleted a copy at its first failed check, whether or not another existed.

**Fix.** Such a copy is doubted: it is not offered, its files stay, and it is checked again. It goes once the controller sees two
sound ones. A bundle whose manifest stays unreadable [goes by its label](damaged-manifest-is-never-deleted.md).
Copies of a run that the records lack now go only if a record says that the run was forgotten.

**Test.** `tests/node/test_checkpoint_store.py`: `test_a_copy_that_was_unreadable_for_a_while_is_offered_again`.
`tests/control/test_copies.py` has the controller's side.
