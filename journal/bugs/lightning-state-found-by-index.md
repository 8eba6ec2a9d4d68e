# A Lightning resume found its state by index

**Found by** an independent check that used Drumline as a nightly user would (a model).

**How it showed.** With a scheduler added, the counters began at 0 again. With a callback added in front, the weights' average was
dropped.

**Cause.** The state was one flat list.

**Fix.** It is named by role, and callbacks by their `state_key`. A run that began in an earlier format keeps the list, since its
checkpoints name nothing else.

**Test.** `tests/training/test_lightning_going_on.py`.
