# A task that ran again trained on its own result

**Found by** an independent check of recorded histories under faults (a model).

**How it showed.** A task fine-tuned a model with `init_from` under the same name, and was lost afterwards. The night was trained twice. A task that ran only for its lost result gave the name back to an earlier stage.

**Cause.** Nothing was noted of a worker's loads and runs.

**Fix.** A task notes the runs that it has finished. If it runs for its lost result, `train` returns those.

Each run that a task or actor starts with `init_from` is noted before its first step, with its start, a digest of its call, its lines and its loops' variables. A later call follows these notes back from the run that the name gives. If it finds its own earlier try, it trains again from that try's start. That takes the same task, a constructor that runs again, or after a restart the same `once` key. Training again was chosen over returning the old run, since a retry may have edited a module.

It is refused by name if the call is equal but nothing says that it is the same one: with no key after a restart, in a loop with no variable, or below another task. So is another function on the same rows at the same place, and a start that would undo later work. The cost is that a lost task which trains equal calls until a score is reached now fails, as does a program with no loop whose equal task picks its own next input. 0.4.0 went on with both. Each such `train` also lists its files once more, and sends four messages.

An earlier version gave a repeated task its first answers by counting its calls. Another check (a model) found that a task which skips its finished days got the first day's start, that a second try loaded its abandoned run, and that a task which only read the last model was refused. The present rule looks only at `train`, and passes all three.

Still open: a task or `fn` that loads the name itself, since the load comes before the call that would identify it; a repeat with other rows, or with another value and no dataset, which looks like the next round; and a method that the program calls again after its actor's loss.

**Test.** `tests/training/test_task_runs.py`, where the open cases are expected to fail.
