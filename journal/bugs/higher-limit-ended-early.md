# A resume with a higher limit of steps ended early

**Found by** an independent check of the fixes to the training loop (a model).

**How it showed.** With the same number of epochs it trained nothing. With more, it stopped at that epoch's end if its flag was an attribute, a
text or `running = False`. `step += 1` above the test counted one step twice.

**Cause.** Only more epochs made a finished run go on. Only a variable set to `True` just before the `break` was reset.

**Fix.** The final checkpoint holds the constant integers that the step stopped at, or that the tests for leaving name and a count had
reached. Without that last condition, a later deadline undid an early stop. The run goes on if one
is higher. Going on after any edit was rejected: a date in the function would then add a step at each resume, or pass a test
with `==`. A flag is a literal that the function assigns only on the way out, and a resume gives it its earlier
value. That is done only if the run had reached a limit or tests the clock: at first it also
let a run that had converged train to the end. [A flag for any other limit](stop-flag-ended-a-resume.md) has its own rules.
If another flag stops the run short of its new limit, that is refused by name. When the batch in hand comes again, the
loop's numeric variables are saved as they were before it, which costs a loop with a `break` one look at them in each step.
A count in an attribute is not taken back, and a limit that is a float, or that only another function tests in units other than
steps, still needs more epochs. A limit that leaves only the batch loop has [its own file](limit-emptied-the-later-epochs.md).

**Test.** `tests/training/test_higher_limits.py`, and what remains in `test_open_bugs.py`.
