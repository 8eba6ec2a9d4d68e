# The dashboard kept a job's first traceback

**Found by** a check of the dashboard in a browser (a model).

**How it showed.** A keyed job failed, was retried and failed for another reason. The open page went on showing the first.

**Cause.** The traceback was kept by the job's id, which a retry keeps.

**Fix.** It is fetched again for each attempt.

**Test.** `tests/dashboard/test_misleading.py`: `test_a_retry_that_fails_shows_its_own_traceback`.
