# A second epoch needed room for all rows twice

**Found** by two independent checks (models).

**Seen.** With room for 1.8 times the rows, one epoch ended and two raised `OutOfSpaceError`.

**Cause.** Later epochs had windows of 256 partitions, since all rows were thought to be stored by then. Without room for that, scattered rows are encoded anew in each epoch, a whole window at once.

**Fix.** A window's width fixes the bits, so it cannot depend on room. Scattered rows are mixed already, so a new run with `shuffle=True` has the first epoch's width in all. That changes the order of later epochs if the rows have over 256 MiB in fewer than 5,120 partitions. A run's record has the rule, so one that 0.8.0 began goes on as it was. Materialized rows with `shuffle="blocks"` need the wide windows to mix, and keep them.

**Test.** `tests/training/loader/test_prefetch.py`.
