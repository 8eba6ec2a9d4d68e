# A task that ran again trained on its own result

**Found by** an independent check of recorded histories under faults (a model).

**How it showed.** A task fine-tuned a model with `init_from` under the same name, and was lost afterwards. The night was trained twice. A task that ran only for its lost result gave the name back to an earlier stage.

**Cause.** Nothing was noted of a worker's loads and runs.

**Fix.** Only the second half is fixed. A task notes the runs that it has finished. If it runs for its lost result, `train` returns those, and the name gives them within that task.

The first half resisted. A version that gave a repeated task its first answers, and refused other starts after a restart of the program, passed both cases. Another check (a model) then found that a task which skips its finished days got the first day's start, that a second try loaded its abandoned run, and that a task which only read the last model was refused. 0.4.0 ran all three rightly, so it is undone. A repeated task cannot be told from its next round by counting its calls. Its loops' variables might do it, as they do for the program.

**Test.** `tests/training/test_task_runs.py`, where the open half is expected to fail.
