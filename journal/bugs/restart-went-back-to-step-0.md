# A restart went back to step 0

**Found by** an independent check (a model).

**How it showed.** A run at step 40 began anew if its glob had grown, or its name held the time.

**Cause.** The refusal needed a near match, with the same name and data.

**Fix.** After a restart, a call is refused if it has an unfinished run with a checkpoint in the same place and round.
So is a write that would replace that run's input, since the checkpoint would then be of no use.

**Test.** `test_a_call_that_differs_is_refused_and_once_mends_it` and `test_the_advice_leads_on_from_the_checkpoint` in
`tests/training/test_passed_runs.py`.
