# A half-finished job of 0.6.0 was refused

**Found by** an independent check (a model) of the rules for programs that start again.

**How it showed.** Its rows from memory held a time from `dl.once`.

**Cause.** That release left such columns out of a write's digest, and the new one does not.

**Fix.** An old note is matched by its other digest, which has every column. It costs nothing.

**Test.** `test_a_write_whose_time_release_0_6_0_left_out_of_its_note_is_kept` in `tests/training/test_restarted_nights.py`.
