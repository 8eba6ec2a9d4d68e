# Going back to a checkpoint dropped the metrics of its own step

**Symptom.** After `checkpoints restore`, a run's history lacked the point of the restored step. A test saw it only when the backup's copy happened to be of step 1.

**Cause.** A report counts its own step, so the checkpoint of step 10 covers the point 10. A restart kept that point, and going back cut from it on. The unit test asserted the same mistake.

**Fix.** Both cut after the step. `tests/backup/test_going_back.py` has points on both sides of it.
