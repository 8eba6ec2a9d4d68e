# Rounds after a skipped `once` repeated its random numbers

**Found by** an independent check (a model).

**How it showed.** After a restart in the fourth of six trials, the last three drew the rates of the first three.

**Cause.** `once` skipped the function's draws too, so the generators stayed at the job's seed.

**Fix.** The note has the state of each generator that the function moved, about 11 KB at most, and a skip puts it back.
It does not if a retry has edited the seed. Polars shows no state, so it is seeded with its own next number, which
changes what it draws after a `once`.

**Test.** `tests/training/test_once_generators.py`.
