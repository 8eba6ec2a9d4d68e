# A stop flag ended a resumed run with its first epoch

**Found by** a check of the fixes to the training loop (a model).

**How it showed.** A loop stopped by `done = True; break` at a float budget, at `step * rows >= limit`, at a NumPy count, by a test in a
helper or at a target loss. Resumed with a higher limit and more epochs, it finished that one epoch and returned, without a word.

**Cause.** The flag was [cleared only for an integer limit that a count had reached](higher-limit-ended-early.md), or for a clock, so
that a run which had converged would not train to the end.

**Fix.** The checkpoint's marks show which numbers were others when the finished run began that epoch. If the batch loop has one
test for leaving, and it names such a number, the old verdict is void and the flag is cleared. Otherwise nobody can say whether the
reason still holds: it may be a loss, a literal that was edited, or a file that is gone. The flag stays. If the rest of the epoch then
passes with no `break`, and the loop stops with the flag as it was, the run is refused by name. One longer run would have stopped
earlier or gone on, so that result would be wrong either way. The checkpoints of that epoch list the flags in `old_flags`, so a
restart, a move or a second try is refused too.

Refusing before the first step was rejected: a loss that is still below its target stops the run again at once, which is nearly
right. Keeping the old result when no mark differs was rejected too, since no mark shows a literal or a stop file.

An independent check (a model) found that a bool such as `is_warm = gang.step >= 7` was taken for such a flag when the resumed run rightly stopped after its
first epoch. If an integer limit is higher, that resume is still refused. Sparing what the batch loop's own rounds assign was tried there and undone, since a
step may also set the real flag. With any other limit those are spared, so such a flag still ends the run unnoticed.

**Cost.** A new optional field. The refusal comes only after the rest of the epoch. A run that had converged by a noisy loss, and is
given more epochs, is now refused where it trained to that epoch's end. So is one that converged in an epoch's last batch, whose
result was right.

**Still open.** If the test holds again later in that epoch, the run ends there, some steps late. A flag that another function sets,
and that the batch loop itself tests, ends the run at its first step, which is named only if an integer limit is higher. A flag that
is tested at the top of the next epoch is like one that was set between two epochs, and ends the resumed run at once.

**Test.** `tests/training/test_stop_flags.py`, and what remains in `test_open_bugs.py`.
