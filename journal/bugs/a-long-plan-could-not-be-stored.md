# A long plan could not be stored, and `concat` in a loop all but hung

**Found** by an independent check (a model) of limits.

**Seen.** From about 240 chained operators, `dl.later` and tasks refused a dataset. 800 datasets that were joined by `concat` in a loop took over 150 s of CPU time, where one list took 7 s.

**Cause.** Plans were walked without recursion, but pickled with it. And the optimiser put a choice of columns under each level of concats, so a branch had as many steps as there were datasets.

**Fix.** Every 48th level of a plan is pickled after the earlier ones, so shared nodes stay shared, and a short plan has the bytes that it had. Steps that change nothing between two concats are dropped at the end of optimising. Flattening the concats themselves would have changed fingerprints, and with them which saved runs resume.

**Test.** `tests/data/test_long_plans.py`.
