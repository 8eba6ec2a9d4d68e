# The share of an empty dataset raised

**Found by** an independent check of the gang (a model).

**How it showed.** `gang.share()` ended with `IndexError`.

**Cause.** The columns came from the batches, and there were none.

**Fix.** They come from the plan's schema then.

**Test.** `tests/training/test_map_reduce_edges.py`.
