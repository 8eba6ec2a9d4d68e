# A rank read another rank's file of a lost step

**Found by** an independent check (a model) of 0.6.0.

**How it showed.** Rank 1 scored the model that rank 0 had saved an epoch before. After a restart it read the lost steps' file: 40 for 20.

**Cause.** A file that any rank had noted was left to the finer rules, which only its writer applies.

**Fix.** A reader judges by the writer's notes. The run stops if lost steps rewrote the file, or made it in a step that has not been reached. Sharing digests was not needed.

**Test.** `tests/training/test_files_of_saved_steps.py`.
