# Nothing led back to the backup's older checkpoint

**How it showed.** With all holders lost, every retry failed until the whole cluster was rebuilt.

**Cause.** A saved step never goes back, and an operator had no way to give it up.

**Fix.** `drumline checkpoints restore`. The record changes only once nodes hold the older copy, so a damaged backup costs nothing. The generations in between are marked as withdrawn, or a holder that returned would prove the records old and stop the cluster.
It is refused while the run is going, since its program has seen the later step.

**Test.** `tests/backup/test_going_back.py`.
