# Rprop never trained a warm start's new codes

**Found by** an independent check of the trainers (a model).

**How it showed.** The rows that a table gained kept their first weights.

**Cause.** An optimiser's state grew with zeros, and Rprop only multiplies its step sizes.

**Fix.** New step sizes begin at the rate, as Rprop's own do.

**Test.** `tests/training/test_warm_start.py`.
