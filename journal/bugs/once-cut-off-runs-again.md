# `dl.once` ran its function again after a loss inside the call

**Found by** an independent check of the limits that the manual listed (a model).

**How it showed.** A function sent a bill, and its program was lost before the call returned. The next attempt sent the bill again. A paused or cut-off program does the same.

**Cause.** The effect and its record are two writes to two systems.

**Fix.** None is possible. A loss just before the effect and one just after it leave Drumline the same records, so any rule repeats the effect in one case or omits it in the other. Recording the start and refusing afterwards would fail each job that is lost while it trains under a key, which is the main use of `once`. Only the receiver can drop a repeat, by an id that an earlier `dl.once` has kept.

**Test.** `test_once_does_not_repeat_an_effect_that_was_cut_off` in `tests/training/test_rerun_gaps.py`, which is expected to fail.
