# A restart moved a constant that came from gang.step

**Found by** an independent check of the limits that the manual listed (a model).

**How it showed.** `decay_from = gang.step + 30` moved by the 20 steps before the checkpoint.

**Cause.** Set-up runs again, and sees the step that the generation goes on from.

**Fix.** If set-up has read the step, checkpoints keep its integers, and a restart takes back each that has moved just as the step
has, [if nothing else differs](pinned-integer-parted-from-its-table.md). A plain copy is left. Taking back the copies, multiples and floats that the loop
reads was tried and undone: it parted `start` from `left = total - start` and from `table[start:]`, and took any float that had
been 0 for a multiple. Showing set-up step 0 in a restart was rejected: the manual
says otherwise, and `if gang.step == 0:` there may clear a log. A number that is any other function of the step still moves.

**Test.** `tests/training/test_loop_variables.py`, and what remains in `test_open_bugs.py`.
