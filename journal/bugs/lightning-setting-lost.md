# A restart lost a callback's change to the trainer

**Found by** an independent check of the limits that the manual listed (a model).

**How it showed.** Gradient clipping that a callback had turned on was off after a restart.

**Cause.** Checkpoints do not look into the trainer.

**Fix.** Its plain public attributes and limits of epochs are mirrored in the carried state after each batch and epoch. That takes
some microseconds a step.

**Test.** `tests/training/test_lightning_going_on.py`.
