# A schedule ran past its end after the gang shrank

**Found by** an independent check of the limits that the manual listed (a model).

**How it showed.** A rate that decays over a precomputed number of steps went negative.

**Cause.** A constant from set-up was never taken for the run's length.

**Fix.** A constant of 100 or more that equals the run's length at the old size refuses a change of the rows in a step. Such a
resize now waits until all rows are counted. So does a constant that the step is divided by, if the run would pass it only at the new
size. Other counts, such as a warm-up's, keep their steps and so cover other rows, which may be what the program means. Scaling each rank's batch would cover
those, but `batches(n)` would then give more than `n` rows.

**Test.** `tests/training/test_edited_constants.py`.
