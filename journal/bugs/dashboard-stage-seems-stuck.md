# A stage that `head` had ended seemed stuck

**Found by** a check of the dashboard in a browser (a model).

**How it showed.** It stayed at "1 of 200".

**Cause.** The page ignored that the stage's query had ended.

**Fix.** It says "ended after 1 of 200".

**Test.** `tests/dashboard/test_misleading.py`: `test_a_stage_that_was_not_needed_to_its_end_says_so`.
