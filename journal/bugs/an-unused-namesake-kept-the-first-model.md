# An unused namesake kept the first model

**Found by** an independent check of the fixes (a model).

**How it showed.** After `weights = zeros; model = Linear(weights); track(weights=model.w)`, a loop that assigned `model.w` exported zeros.

**Cause.** The variable with the tracked name outranked the attribute, though no code used it again.

**Fix.** Such a variable outranks nothing, so the run is refused when the two part. Following the attribute would be a guess, since the name may stand for the first weights.

**Test.** The case `behind_a_namesake_that_is_not_used_again` in `tests/training/test_rebound_names.py`.
