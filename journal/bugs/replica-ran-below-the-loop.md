# Both replicas ran the code below a loop

**Found by** an independent check of the gang (a model).

**How it showed.** With `pairs = enumerate(gang.epochs(n))` and a `break`, no copy waited at the loop's end.

**Cause.** The variable keeps the generator open, so nothing runs at the `break`.

**Fix.** A rank is not copied if a variable holds that iterator and the loop has a `break` or `return`. Such a run restarts where
another would move.

**Test.** `tests/training/test_leaving_the_loop.py`.
