# A tracked name exported the untrained model

**Found by** the known issues of 0.8.0, and an independent design review (a model).

**How it showed.** `load_checkpoint` gave the first array, with no fault, after `w = set_up(gang)`, after the loop replaced the dict or tuple around it, after `track(model={"w": w})`, after `trained = train(gang, w)`, and once `w` had become a series. A name that was tracked inside the loop lost its variable in a restart. One that got an array and then None depended on `checkpoint_every`.

**Cause.** Its holders were found too early, were tied to containers that the loop replaced, and were read only at checkpoints.

**Fix.** [A name is the ways to its object](../tracked-names.md), which are read after each step.

**Test.** `tests/training/test_rebound_names.py`, from `test_so_does_one_that_was_tracked_in_the_loop_and_had_no_holder_at_the_checkpoint` on.
