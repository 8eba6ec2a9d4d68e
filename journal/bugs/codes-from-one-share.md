# Boosting trains on codes that each rank made from its own share

**Found by** an independent check of the limits that the manual listed (a model).

**How it showed.** `pd.factorize` on each rank's share gave one city several codes, and an error of 45 for 0.04.

**Cause.** The program gives the trainer different numbers for one value, and the trainer sees only the numbers.

**Fix.** None is possible from those numbers: they are byte for byte a valid data set with noisy labels, which must train. Refusing ranks
whose columns relate differently to the label would hit rows that are sorted or not shuffled. Categories that are passed as such
are compared between the ranks. Watching for `factorize` would miss `np.unique`, a dict and every scaler.

**Test.** `test_boosting_notices_codes_that_differ_by_rank` in `tests/training/test_open_bugs.py`, which is expected to fail.
