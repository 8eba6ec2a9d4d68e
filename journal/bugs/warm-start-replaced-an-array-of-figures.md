# A warm start replaced tonight's array of means

**Found by** an independent check of the limits that the manual listed (a model).

**How it showed.** Tracked means of this run's rows became the other run's.

**Cause.** Only single floats were compared.

**Fix.** An array that the other run never changed is refused if set-up now gives other numbers, unless those are all alike.
Tracked NumPy arrays are hashed once more in set-up.

**Test.** `tests/training/test_warm_start.py`.
