# Guessed times and whole blocks moved a split's sides unnoticed

**Found by** an independent check of the changes to the planner and the readers (a model).

**How it showed.** About 80% of the held-out rows were those that a model of 0.4.0 had been trained on, after a split by a CSV
time with nanoseconds, by a folder `day=27-01-05`, or after a function on a large block and a sort.

**Cause.** Such a time is now guessed as nanoseconds and such a date as text, and the function gets its block whole. The [guard
for old models](sides-changed-since-0-4-0.md) knew of none of them.

**Fix.** The guard counts keys in nanoseconds, and any function whose rows are then stored. `DRUMLINE_DATASET_VERSION=4` also
guesses microseconds, so that it gives the sides of then. Only reading the date as the year 27 again would give
its old side. That misreading was worse, since it changed values in every run. So a reader notes such columns, the plan follows them through
renames and `materialize`, and a split by one is refused beside an old run or in an old job, unless version 5 is named. A key that is computed
from one under another name is not noticed: it may be the month, whose side has not moved.

**Test.** `tests/data/test_old_sides.py`: `test_version_4_gives_a_guessed_time_its_side_of_then`, with an expected failure, and
the test before it. `test_a_model_of_0_4_is_not_scored_on_days_with_a_short_year`, with an expected failure, and the test after it.

What stayed open here was closed by [splitting by values](../split-by-values.md), which also replaced some of these tests.
