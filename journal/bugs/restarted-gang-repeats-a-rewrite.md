# A restarted gang repeated a rewrite

**Found by** an independent check of the writes that start again (a model).

**How it showed.** A rank, or a task that it called, doubled a table in place. A member was lost, and the next generation doubled it again, with exit code 0.

**Cause.** Each generation's members were new calls, with no notes of the ones before.

**Fix.** A gang's generations count as runs of one call. A write is refused if an earlier generation made the same one, by its step, epoch and plan, over its own input. A later epoch's rewrite is made.
The first version also refused a summary of other folders, and a write that replaced its epoch's row. An independent check (a model) found that, and it was undone. So a write with rows from memory is made again, unless it was [the table's last](restarted-gang-repeats-a-join.md). Passing over every write was rejected: set-up that drops the rows of lost epochs has the same plan each time, and must be made. Such a program is now refused too if both generations began at the same place.

**Test.** `test_a_restarted_gang_does_not_repeat_its_rewrite` in `tests/data/engine/test_repeated_task_writes.py`.
