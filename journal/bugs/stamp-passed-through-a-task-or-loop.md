# A stamped folder was written twice from a task or a loop

**Found by** an independent check (a model) of the rules for programs that start again.

**How it showed.** The same rows lay under two ids.

**Cause.** The new id also changed the task's arguments or the query, so the earlier write was not found.

**Fix.** A write is also compared with those of its expression on the same input, and refused if only a new time or id sets their folders apart. From a gang, and in a retry that edits the write, the bug is still open.

**Test.** `test_a_stamped_folder_is_written_once` in `tests/training/test_restarted_nights.py`.
