# A run that went back to its backup kept its later metrics

**Found by** an independent check of the launchers (a model).

**How it showed.** After `checkpoints restore`, `metrics` and `runs` gave the loss of steps that were given up.

**Cause.** Only the checkpoint and the summaries went back.

**Fix.** The history is cut at the restored step, as a restart cuts it. The run's count of rows and its epoch stay those that it had reached.

**Test.** `tests/backup/test_going_back.py`: `test_the_history_goes_back_with_it`.
