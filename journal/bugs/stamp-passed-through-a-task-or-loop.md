# A stamped folder was written twice from a task, a loop, a gang or an edited retry

**Found by** an independent check (a model) of the rules for programs that start again.

**How it showed.** The same rows lay under two ids.

**Cause.** The new id also changed the task's arguments or the query, so the earlier write was not found.

**Fix.** A write is also compared with all those on the same input, and refused if only a new time or id sets their folders apart. Comparing only within one expression missed an edited retry. A gang's writes were known by their run's id, so those of a run that is trained again now count as ahead of its successor. It costs a refusal for a loop that skips rounds by its own marks, and writes one input to folders that only an id tells apart.

**Test.** `test_a_stamped_folder_is_written_once` in `tests/training/test_restarted_nights.py`.
