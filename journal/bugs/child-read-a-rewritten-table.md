# A child process's read above a finished rewrite got the new rows

**Found by** an independent check (a model) of [an earlier fix](another-library-read-a-rewritten-table.md).

**How it showed.** A pool of processes counted a table's rows above its rewrite. After a restart it counted the new ones, with exit code 0.

**Cause.** Only the opens of the program's own process counted, since the kernel names no other to an unprivileged watcher.

**Fix.** Once the program has started a child, an open by any other process counts too. It costs a refusal if another program on its host opens those files above the write. The first form also took Drumline's own workers, and a later writer, for that child.

**Still open.** A task's read. Tasks that query the table with Drumline open its files too, and rightly get their recorded answers. A watch in each worker could tell the two apart, but a user has only 128 `fanotify` groups, which the ranks need. It was not built.

**Test.** `test_it_is_refused` in `tests/data/engine/test_early_opens.py`, where the task is an expected failure.
