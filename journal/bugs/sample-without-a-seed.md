# Samples without a seed were all the same

**Found by** a review of the manual's caveats (a model).

**How it showed.** `rows.sample(100)` in a loop, or in several tasks, took the same rows each time. Polars takes others.

**Cause.** No seed means 0, so that a restarted job gets its rows again.

**Fix.** A second such call on one dataset, also one that was built anew, and any in a worker, asks for `seed=`. See [the options](../split-by-values.md#sample-without-a-seed).

**Test.** `tests/data/test_split.py`: `test_a_sample_without_a_seed_does_not_pass_for_a_fresh_draw`.
