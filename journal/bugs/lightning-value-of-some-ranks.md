# A value that only some ranks had logged was stale on the others

**Found by** an independent check of real training programs (a model).

**How it showed.** A rare class's loss was an earlier epoch's in the run's history, and for `EarlyStopping` on some ranks.

**Cause.** Each rank joined only the values that it had logged itself.

**Fix.** A rank that lacks a value gets an empty one like another rank's, and joins that too.

**Test.** `test_every_rank_gets_a_value_that_one_has_logged`.
