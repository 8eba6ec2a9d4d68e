# `trainer.test` scored part of the rows

**Found by** an independent check that used Drumline as a nightly user would (a model).

**How it showed.** On two workers, a test over each rank's share counted 50 of 200 rows.

**Cause.** Lightning divided each share again with its sampler, and the ranks' values were not joined.

**Fix.** `test` and `validate` use the gang's loop, which joins the values, and read the gang's validation rows by default.
Whether a loader holds a share or all rows cannot be known, so one is refused unless `use_distributed_sampler=False` says that it
is a share.

**Test.** `tests/training/test_lightning_going_on.py`.
