# An edited call loaded its own result

**Found by** reading how workers' loads are matched (a model).

**How it showed.** A training function loaded its run's own name. After an edit to the call's line, the retry trained on top of the first try.

**Cause.** A worker's question was known by the program's line, so the edited one was new and got the newest run.

**Fix.** If a finished run in the same place had loaded its own name, and its call is no longer in the script, the load is refused as it is for an edited function. A `while` loop with no item or date still gets the newest, since that may be its next round.

**Test.** `test_a_retry_that_edits_the_call_itself_is_not_trained_on_top_of_its_own_result` in `tests/training/test_loaded_models.py`.
