# A cluster that only scored took the backup over

**Found by** an independent check of the operator's tools (a model).

**How it showed.** `dl.once`, `dl.reserve` or a refused `train` on a second cluster stopped the first from training. With read-only keys,
the failed claim held up every later restore.

**Cause.** Each of those asked for the claim before it was checked, and the wish outlasted its request.

**Fix.** Only a run that will begin claims the backup, and a claim that fails is given up. A reader's groups get ids of their own, such as
`g1`, since the owner numbers the runs.

**Test.** `tests/backup/test_readers.py`: `test_what_begins_no_run_claims_nothing` and `test_a_claim_that_has_failed_holds_up_no_restore`.
