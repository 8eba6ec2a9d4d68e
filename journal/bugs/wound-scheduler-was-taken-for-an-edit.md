# A resume was refused if set-up wound its scheduler on

**Found by** an independent check of programs that follow the manual of 0.4.0 (a model).

**How it showed.** With `for _ in range(gang.step): scheduler.step()` in set-up, a resume with more epochs raised "the constants of the scheduler have
changed". 0.4.0 was right.

**Cause.** [An edit was sought](resumed-scheduler-at-rate-zero.md) in all that set-up had left in the scheduler, its count and rate included, and both
versions were then stepped equally often.

**Fix.** If the two set-ups left it at different counts, only its other attributes are compared. It costs nothing.

**Still open.** A real edit of a scheduler that set-up winds on is refused, but `OneCycleLR` then takes one step at its saved rate, and `CosineAnnealingWarmRestarts` keeps its saved cycle. One that is made with `last_epoch=gang.step - 1` goes on from its saved rate, as in 0.4.0.
Stepping each version from its own count was tried and undone: PyTorch does not wind the rate for `last_epoch`, so the run went back to its first rate.

**Test.** `tests/training/test_wound_schedulers.py`.

**Still open.** An independent check (a model) found that the function counts as edited if any part of an object that it reads has changed, such as `epochs` beside `warm_up`. There was no time for it. `test_more_epochs_are_no_edit_of_a_function_that_reads_another_setting_beside_them` is expected to fail.
