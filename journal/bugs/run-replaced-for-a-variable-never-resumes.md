# A run that replaced another for a variable never resumed

**Found by** an independent check of retries and lost nodes (a model).

**How it showed.** A retry with another `--env` value rightly trained a run with `deterministic=False` anew. Each later restart or retry then began it at step 0, though nothing had changed.

**Cause.** Several equal calls are told apart by repeating their steps, and this run had none to compare. The run that it had replaced counted as such a call.

**Fix.** A run that replaced another, or was replaced, is left out of that count if its input differs from the call's, and is tried last. Leaving out every replaced run would be wrong: one that was replaced for something that no note shows would be taken without a trial.

**Test.** `test_a_run_that_replaced_another_for_a_variable_is_kept` in `tests/training/test_retry_edits.py`.
