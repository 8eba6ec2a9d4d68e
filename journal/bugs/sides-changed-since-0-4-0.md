# A model of 0.4.0 was scored on its training rows

**Found by** an independent check of the changes to the planner and the readers (a model).

**How it showed.** With the same seed and files, a split after any function, or by times in nanoseconds, had other sides than in
0.4.0. Nothing said so.

**Cause.** Two fixes changed the draw for every such split, though only unordered functions and mixed units had been wrong.
Planning a step alone, checking arithmetic and keeping blocks whole can also move a row's place.

**Fix.** A split after a function with one order is as in 0.4.0 again. The other changes cannot be undone without giving a dataset two
values, or [a key two sides](split-by-time-unit.md). Those bugs were worse: they leaked held-out rows in every run, and this takes a model
that crosses the upgrade. So
`planner/split_mixes.py` works out from the plan whether a split may have changed, and `load_checkpoint` reads the head of the
run's record. A program that has both such a split and an old run on the same files is refused until it names a version. Comparing
the files spares a nightly job that only loads last night's model. It costs each load a read of the run's list of files. A model
in a file of the user's own is not noticed.

**Test.** `tests/data/test_old_sides.py`.

What stayed open here was closed by [splitting by values](../split-by-values.md), which also replaced some of these tests.
