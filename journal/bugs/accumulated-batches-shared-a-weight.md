# Lightning weighed an epoch's last accumulated batches wrongly

**Found by** an independent check of the trainers (a model).

**How it showed.** With `accumulate_grad_batches` and last batches of 3 and 2 rows, a weight ended at 7.93 for the 7.79 of
Lightning alone.

**Cause.** A rank had one weight for all the batches that it had accumulated.

**Fix.** Where the ranks' batches differ in length, each loss is scaled by its share of the rows, and the ranks then count
equally. The lengths are gathered in each step, which replaces the barrier of an unsynchronised one. Runs that 0.4.0 began keep
their weights.

**Test.** `tests/training/test_lightning_going_on.py`.
