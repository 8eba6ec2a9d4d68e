# A sweep unseated one leader after another

**Who found it.** An independent check (a model) of the limits of size.

**How it showed.** With a backup, a sweep of 100 runs on its 27th night changed the leader 26 times in six minutes, and stood still.

**Cause.** Each request that waited for a copy sorted all of the cluster's runs, and each was asked again at every tick and twice for each note. Each copy cost a listing of the whole backup. A following `submit` asked for every run's status ten times a second.

**Fix.** See [bounded turns](../bounded-turns.md).

**Test.** `tests/backup/test_bounds.py`, and `benchmarks/scale/old_cluster.py`.
