# A restart took an integer back, but not the table that was made of it

**Found by** an independent check of programs that follow the manual of 0.4.0 (a model).

**How it showed.** Set-up made `first = gang.step + 1` and `rates = schedule(np.arange(first, total))`. After one killed member, the rate dropped
20 steps early, without a word. 0.4.0 was right.

**Cause.** [An integer that had moved with the step](constant-from-the-step.md) was taken back, whatever set-up had derived from it.

**Fix.** The checkpoint also keeps one digest of all other values that set-up left in variables, globals and tracked objects. The integers are taken back
only if that gives exactly the first set-up's state. Otherwise all stays as this set-up made it, as in 0.4.0.

**Cost.** A set-up that reads the step is hashed once more. `gang.step + 30` moves again if set-up also keeps a copy of the step, a reading of the
clock or anything else that is new in each generation, since nothing shows whether that was made of it.

**Test.** `test_an_integer_from_set_ups_step_stays_with_all_that_was_made_of_it` in `tests/training/test_loop_variables.py`, and what remains in `test_open_bugs.py`.
