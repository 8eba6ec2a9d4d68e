# A child process trained on its own result

**Found by** an independent check of the operator's tools (a model).

**How it showed.** A submitted program ran a script with `init_from` through `subprocess`. After a retry the model had that night twice.

**Cause.** A child has a job of its own, with no log of calls, so nothing knew that it was a repeat.

**Fix.** A child's run records its parent's attempt, and a digest of its command. A later attempt's child with that command is refused if it
or a worker of its job has loaded an earlier attempt's run of the name that it trains. Its run cannot be kept, since its call was never stored. Rounds in `dl.once` whose children have equal
arguments are refused too.

The first form asked only whether the child's process had loaded the name. An independent check (a model) showed that this refused a child's
own second stage, and missed loads by workers and rebuilt clusters. The leader then noted the loads in its memory, for each job.
A further check hid them with a change of leader, with `dl.disconnect()`, and with one child that loads for the next. They are now in the records of
the job and of its parent, but only for names that an earlier attempt's child has trained, so other loads cost no write.

Arguments that differ in each attempt also hid a repeat. A child now notes its run in its parent's log, and a later one counts as that child unless a
`dl.once` with a record began it. So a program that skips children by its own marks is refused.

**Test.** `tests/training/test_childrens_runs.py`.
