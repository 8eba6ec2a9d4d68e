# A resume lost the epochs that a limit had only emptied

**Found by** a tester of the fixes to the training loop (a model).

**How it showed.** `if gang.step >= limit: break` stood only in the batch loop, so the remaining epochs ran with no step. A resume with a higher
limit returned the old result, or trained only the epochs that were added, without a word.

**Cause.** The state at a `break` was dropped when its epoch ended.

**Fix.** If the `break` lay above the uses of its batch, that state is kept until a step is trained. If the same statement then leaves a later epoch
before its first step, and the loop ends with no further step, the final checkpoint holds that state and the loop's limits. Going back there needs no guess about
the test: it runs again before anything is trained, so a reason that still holds gives the same result again.

**Cost.** That copy of the state stays in memory until the next step. A resume runs the ends of the emptied epochs again.

**Still open.** The rest of the epoch is lost if the test is last in the step, if the batches are read with `next`, if the limit falls in the last epoch,
if a test at the top of the next epoch ends the loop, or if the state at the `break` cannot be saved, as behind a `map`. In those, a limit looks like a cap on one epoch's
batches. Going back for every such `break` would change the resumes of capped epochs, and would train one step too many where the limit is the same and is
tested last. A refusal would hit resumes that lose only part of an epoch and reach their limit.

**Test.** `tests/training/test_step_limits.py`, and what remains in `test_open_bugs.py`.
