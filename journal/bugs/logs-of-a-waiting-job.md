# `logs --follow` failed for a job that waited for a node

**Found by** an independent check of the operator's tools (a model).

**How it showed.** It exited with 1, and the job then finished.

**Cause.** A job counted as submitted only once a node had run it.

**Fix.** Its status says whether it is.

**Test.** `tests/cli/test_jobs.py`: `test_a_submitted_job_that_waits_for_a_node_has_an_empty_log`.
