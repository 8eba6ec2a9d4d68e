# A task that ran again trained on its own result

**Found by** an independent check of recorded histories under faults (a model).

**How it showed.** A task fine-tuned a model with `init_from` under the same name, and was lost afterwards. The night was trained twice. A task that ran only for its lost result gave the name back to an earlier stage.

**Cause.** Nothing was noted of a worker's loads and runs.

**Fix.** A task notes what each name gave it, and the runs that it trained. If it runs again after training a name, it gets its first answers. An unfinished run is still given, since the first version sent a task that looks for its checkpoint back to step 0. If only its result was lost, `train` returns its first run. Each load in a task costs up to three more messages. The job's log keeps the starts across a restart of the program. Only a key of `once` says that a task is the same there, so without one a start from another run is refused. That also stops a program that picks its next round by its own marks outside any `for` loop, which 0.4.0 ran rightly. The old bug was worse, since it was silent and took only the documented form. Actors, and tasks in a `while` loop with no item or date, are not covered across a restart.

**Test.** `tests/training/test_task_runs.py`.
