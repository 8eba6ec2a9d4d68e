# Two programs got overlapping sides of a split

**Found by** independent checks of 0.5.0 (models).

**How it showed.** Held-out rows had been trained on: after a late file, after a function with no fixed order, after a change of Polars' hash, for a model of 0.4.0 in a file of the user's own,
and in a task that missed `DRUMLINE_DATASET_VERSION`. A few collected keys that were split again gave an empty part.

**Cause.** A side went by things that the call did not state: the row's place, the plan before it, the release and Polars' version.

**Fix.** `split` goes by the named columns and its name alone. `random_split` refuses where its sides depend on an unstated release. See [splitting by values](../split-by-values.md).

**Test.** `tests/data/test_split.py`, `tests/formats/test_split_draws.py` and `tests/formats/test_old_splits.py`.
