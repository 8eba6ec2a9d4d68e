# A timing in the only sum stopped a restart

**Found by** an independent check of the limits that the manual listed (a model).

**How it showed.** A loop that tracked nothing and sent its seconds beside the gradient ended in `GangFailedError`.

**Cause.** That sum stood for the model, and nothing else could vouch for it.

**Fix.** Such a loop also digests all that its variables lead to. If that repeats, the sum is judged as a tracked array is, by a
second repeat. It costs a hash of the variables in each recorded step.

**Test.** `tests/training/test_loop_variables.py`.
