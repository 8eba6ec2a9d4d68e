# A Lightning run saved its last model in place of the reloaded best one

**Found by** an independent check of the trainers as their users call them (a model).

**How it showed.** After `trainer.fit(net)` and `net = Net.load_from_checkpoint(...)`, the run reported a loss of 0.786 and saved a model with 579.857. A variable called `model` was followed.

**Cause.** Holders with the tracked name outrank others, and Lightning's own functions call the module `model`.

**Fix.** If a variable of the caller holds the module, Lightning's variables do not count. So `fit(net)` follows `net` as `gang.track(model=net)` does in a plain loop. A function that puts another module in that variable below `fit` now saves that one.

**Test.** `test_lightnings_model_follows_its_variable_of_any_name`.
