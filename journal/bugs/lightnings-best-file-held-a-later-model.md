# Lightning's best file held a later model than it said

**Found by** an independent check (a model).

**How it showed.** `max_steps` ended a run within an epoch, and it was resumed. `ModelCheckpoint` then had the first epoch's score, and its file had the model of the cut-off step, or was gone.

**Cause.** That part of an epoch is ended below the loop, where Lightning may replace the best file. A longer run goes on from before that, with the callback's earlier state.

**Fix.** A file that this end replaces or removes is renamed to a hidden name, and gets its name back when the run goes on. Not saving there would have given other files than Lightning alone does.

**Test.** `test_a_resume_within_an_epoch_keeps_lightnings_best_file` in `tests/training/test_trainers_restores.py`.
