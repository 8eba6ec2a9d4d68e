# A child process trained on its own result

**Found by** an independent check of the operator's tools (a model).

**How it showed.** A submitted program ran a script with `init_from` through `subprocess`. After a retry the model had that night twice.

**Cause.** A child has a job of its own, with no log of calls, so nothing knew that it was a repeat.

**Fix.** A child's run records its parent's attempt, and a digest of its command. A later attempt's child with that command is refused if it
or a worker of its job has loaded an earlier attempt's run of the name that it trains. Its run cannot be kept, since its call was never stored. Rounds in `dl.once` whose children have equal
arguments are refused too. A child whose arguments differ in each attempt still passes, and so do its appends.

The first form asked only whether the child's process had loaded the name. An independent check (a model) showed that this refused a child's
own second stage, and missed loads by workers and rebuilt clusters. The leader now notes the loads, so a change of leader between a load and
the call hides it.

**Test.** `tests/training/test_childrens_runs.py`.
