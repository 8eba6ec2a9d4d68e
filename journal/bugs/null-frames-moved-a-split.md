# A frame of nulls moved a split's sides unnoticed

**Found by** an independent check of the changes to the planner and the readers (a model).

**How it showed.** After a function whose column began with nulls, and a `unique`, a model of 0.4.0 had been trained on 483 of the
641 held-out rows. Nothing said so.

**Cause.** Such frames now [get the column's type](function-that-begins-with-nulls.md), which changes their size and their order
out of a shuffle. The [guard for old models](sides-changed-since-0-4-0.md) did not know that.

**Fix.** The guard counts every split whose rows were shuffled or stored after a function without `schema=`. Any frame may be the
Null one, so it goes by the plan, and also refuses splits that have not changed; `DRUMLINE_DATASET_VERSION=4` is right for both.
Leaving the frames untyped was worse: later steps gave wrong rows in every run.

**Test.** `tests/data/test_old_sides.py`: `test_a_model_of_0_4_is_not_scored_on_sides_that_a_null_frame_may_have_moved`.
