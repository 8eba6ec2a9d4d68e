# A restart moved a constant that came from gang.step

**Found by** an independent check of the limits that the manual listed (a model).

**How it showed.** `decay_from = gang.step + 30` moved by the 20 steps before the checkpoint.

**Cause.** Set-up runs again, and sees the step that the generation goes on from.

**Fix.** If set-up has read the step, checkpoints keep its integers, and a restart takes back each that has moved just as the step
has. A plain copy of the step is left, since programs use it to learn where they began, and nothing tells that from the start of a
warm-up.

**Test.** `tests/training/test_loop_variables.py`, and the plain copy in `test_open_bugs.py`.
