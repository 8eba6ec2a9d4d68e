# `drumline metrics NAME` showed an abandoned run

**Found by** reading the resolver of names (a model).

**How it showed.** After a retry had gone back to an earlier run, the command printed the later one's numbers.

**Cause.** It took the name's run with the highest id.

**Fix.** It goes by the same rank as loads, which `status` now gives as `ranked_at`. A newer run that has failed or has no checkpoint still counts, since its numbers are what one looks for.

**Test.** `test_metrics_are_those_of_the_run_that_the_name_means` in `tests/training/test_retry_edits.py`.
