# A job that was retried after the upgrade got overlapping sides

**Found by** an independent check of the new draw for keys (a model).

**How it showed.** A job wrote one side of a split by nanoseconds on 0.4.0, and the other after the upgrade. 339 of its 420 test
rows were training rows.

**Cause.** The finished write was rightly kept, and the second was a new query with the [new draw](split-by-time-unit.md).

**Fix.** The program of a job that an earlier release began runs all its queries at version 4, which covers every other split that
has changed too. That one job thus lacks the planner's later fixes. Writing the first side again would part it from a run that had
begun on it. Its workers are told so when they start, and get `DRUMLINE_DATASET_VERSION` if the program had it as it connected.
At first a task's split used the present version in both cases. A variable that is set after connecting still stays behind.

**Test.** `tests/data/test_old_sides.py`: `test_a_job_that_0_4_began_keeps_the_sides_of_then`, and the two after it, of which one is an expected failure.

What stayed open here was closed by [splitting by values](../split-by-values.md), which also replaced some of these tests.
