# Set-up below `track` counted as the loop's work

**Found by** an independent check of PyTorch programs and notebooks (a model).

**How it showed.** An edited dropout rate that was set below `track` was ignored on a resume. A hook that was registered there
stopped all checkpoints.

**Cause.** A tracked object's baseline was taken in the call to `track`.

**Fix.** It is taken where the loop begins. Runs of earlier formats keep the old rule, since their checkpoints name objects as
they were then.

**Test.** `tests/training/test_ddp_habits.py`.
