# A Lightning run saved its last model in place of the reloaded best one

**Found by** an independent check of the trainers as their users call them (a model).

**How it showed.** After `trainer.fit(net)` and `net = Net.load_from_checkpoint(...)`, the run reported a loss of 0.786 and saved a model with 579.857. A variable called `model` was followed.

**Cause.** Holders with the tracked name outrank others, and Lightning's own functions call the module `model`.

**Open: a fix was undone.** Commit 18b2f6da left out Lightning's variables if one of the caller's held the module. An independent check (a model) found that this broke programs that 0.6.0 runs. A loop below `fit` that reused the variable to score a baseline silently saved the untrained baseline. A quantized copy was saved with other keys, and rebinding a second variable of the module was refused. The fix also missed a module that is held in an attribute, or passed through a helper whose parameter is `model`.

A reloaded best model and a baseline are both another module of the same class in the same variable, so nothing tells them apart. Saving an untrained model is worse than saving the last one.

**Test.** `test_lightnings_model_follows_its_holder_of_any_name` is expected to fail, for a variable, an attribute and a helper. `test_code_below_lightnings_fit_leaves_the_trained_model_saved` has what the fix broke.
