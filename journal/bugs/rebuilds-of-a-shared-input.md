# One lost node used up the rebuilds of a shared input

**Found by** an independent check of a recorded history of jobs under faults (a model).

**How it showed.** Of 60 lost results with one freed input, the eleventh raised "lost again and again".

**Cause.** Making a freed input again counted as a loss.

**Fix.** Only a value's own losses count. The input may still be made once for each result.

**Test.** `tests/runtime/test_keeping_values.py`:
`test_an_input_that_is_made_again_for_many_lost_results_was_not_lost_many_times`.
