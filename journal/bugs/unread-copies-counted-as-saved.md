# Copies that nobody had read counted as saved

**Symptom.** None was seen in a run. An independent check (a model) found it by reading, and showed it on the controller's state machine.
After two holders of a large checkpoint had started again, the leader deleted the checkpoint before it, and a third copy that had only failed one read. Both holders' copies could then turn out to be damaged. A drain could end on such copies too.

**Cause.** A node [joins before it has read its checkpoints](../giving-way.md#a-node-that-joins-before-it-has-read-its-checkpoints). It checked a copy before it noted a commit, but one that had its note already was reported like any other, and the leader took that for a sound copy.

**Fix.** A node says which copies it has not checked. The leader names them to readers, who check every part, and otherwise treats them as not noted. It sends their own revision back in a `NoteCommit`, which the node answers once the copy has passed. A check that cannot be made no longer passes.

**Test.** `test_nothing_is_deleted_on_the_strength_of_copies_that_nobody_has_read` in `tests/control/test_copies.py`.
