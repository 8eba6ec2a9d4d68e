# A restart left a stale `best.ckpt`

**Found by** an independent check of real training programs (a model).

**How it showed.** The best model was in `best-v1.ckpt`, beside an early one in `best.ckpt`.

**Cause.** Lightning passes over a name that is taken, and a lost step had taken it.

**Fix.** A run puts a hidden, empty mark beside each file, and its checkpoints list the files that it has by then. A file with this run's mark that is not in the list does not count. Turning off Lightning's versions would have overwritten an earlier night's file, and going by times would have trusted clocks.

At first a submitted program that was lost before the first checkpoint still left a stale file, since its run began again with another mark. Such a job now adds a second mark, from its own random value.

**Test.** `tests/training/test_trainers_restores.py`.
