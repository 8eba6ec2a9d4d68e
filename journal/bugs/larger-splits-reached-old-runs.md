# Larger splits reached runs of 0.7.0

**Found by** an independent check (a model), in the code, before any release had it.

**Cause.** Text on S3 [got larger splits](../fixed-costs-of-reading.md). A run of 0.7.0 kept the size that its record held, but a reader that it had not yet cut got the new one. Other splits add floats in another order, so the run could end with other bits than under 0.7.0.

**Fix.** Such a run keeps 0.7.0's size, as it does for the planner's other new choices.

**Test.** `test_a_run_of_0_7_0_keeps_its_splits_of_text_that_it_had_not_cut` in `tests/data/test_s3.py`.
