# A commit counted holders that no longer had it

**Found by** an independent check of suspected losses of checkpoints, records and backups (a model).

**How it showed.** `train` returned with one copy. In another case a commit whose two holders had come back empty took the saved
checkpoint's place.

**Cause.** A dead node stayed among those that had noted the commit, and a commit named its holders without their incarnations.

**Fix.** A death removes the note. A commit names the incarnations, and is refused if they have changed, so the saver stores it
again. A holder that merely rejoined costs one more save.

**Test.** `tests/control/test_copies.py`: `test_a_holder_that_has_died_since_its_note_does_not_count` and the next.
