# A running run's checkpoint could not be loaded

**Found by** an independent check of the controller, nodes and stores (a model).

**How it showed.** A load of 160 MB failed for 30 s while the run saved every ten steps.

**Cause.** Each commit pruned the checkpoint that was being read, and each retry began anew.

**Fix.** A holder keeps up to two superseded checkpoints of a run while programs read them. They take their room until the run's
next commit after that.

**Test.** `tests/node/test_checkpoint_store.py`: `test_a_checkpoint_that_is_being_read_outlasts_newer_ones_but_not_its_run`.
