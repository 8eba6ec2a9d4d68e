# A warm start with a fresh scheduler trained at a rate of 0

**Found by** an independent check of the trainers (a model).

**How it showed.** With the optimiser tracked and its cosine scheduler not, every night after the first changed nothing.

**Cause.** The optimiser's state holds its last rate, from which most schedulers compute the next.

**Fix.** The rates stay as set-up made them unless a tracked scheduler holds the optimiser. A loop that lowers the rate by hand
therefore starts each night at its first rate. Runs that 0.4.0 began are filled as before.

**Test.** `tests/training/test_warm_start.py`.
