# A run under repeated losses never saved again

**Found by** an independent check (a model).

**Cause.** There were two. The pace knew what a checkpoint costs, and not how often work is lost, so each generation waited 32 s and lived for 6. And timed checkpoints waited until all lost steps had been done again, a bar that shorter lives never cleared.

**Fix.** The interval is at most Young's, the root of twice the cost times the life of a generation, and at most a third of that life. The life is the mean of the last three, or the present one's age if that is more, so one loss does not tax the rest of the night. A life includes set-up, which may be most of it, so after a whole generation without a checkpoint the next saves after half a second, and does not wait for the lost steps. They are still compared when it gets there.

**Test.** `tests/training/test_checkpoint_decisions.py` and `test_saving_under_losses.py`.
