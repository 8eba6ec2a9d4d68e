# A Lightning run saved its last model in place of the reloaded best one

**Found by** an independent check of the trainers as their users call them (a model).

**How it showed.** After `trainer.fit(net)` and `net = Net.load_from_checkpoint(...)`, the run reported a loss of 0.786 and saved a model with 579.857. A variable called `model` was followed.

**Cause.** Holders with the tracked name outrank others, and Lightning's own functions call the module `model`.

**A fix that was undone.** Commit 18b2f6da left out Lightning's variables if one of the caller's held the module. An independent check (a model) found that this broke programs that 0.6.0 runs. A loop below `fit` that reused the variable to score a baseline silently saved the untrained baseline. A quantized copy was saved with other keys, and rebinding a second variable of the module was refused. The fix also missed a module that is held in an attribute, or passed through a helper whose parameter is `model`.

**Fix.** A reloaded best model and a baseline are both another module of the same class in the same variable, so only the user knows which to save. The run is refused as its function returns if no variable or attribute of a calling function holds the fitted module any longer, and one of those that did holds a module of that class and shape with other weights. `gang.track(model=...)` then says which to save. A variable called `model` is followed, as before.

**Cost.** A program of 0.6.0 that reuses the variable so needs that line. The refusal comes after training, since nothing shows it earlier, and before the final checkpoint. An independent check (a model) added the advised line and retried its job, which then trained from step 0 as any edited run does. So the message also advises `resume=True`, which goes on from the last checkpoint.

**What is left.** While a second variable or attribute still holds the fitted module, that one is saved. The function has then kept both, as if it had loaded the best one into a new variable.

If a helper makes, fits and returns the module, no variable of its caller held it during `fit`. The last weights are then saved in silence. An independent check (a model) found this too late for an attempt. `test_a_best_model_replaces_the_one_that_a_helper_made_and_fitted` is expected to fail.

**Test.** `test_another_module_in_the_fitted_ones_place_is_refused` and the two below it. `test_code_below_lightnings_fit_leaves_the_trained_model_saved` has what must go on working. The refusal of a baseline is expected to fail in `test_a_baseline_may_be_scored_in_the_fitted_modules_variable`.
