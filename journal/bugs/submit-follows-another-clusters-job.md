# `submit` took another cluster's job for its own

**Found by** an independent check of the operator's tools (a model).

**How it showed.** `submit` was paused while its cluster was rebuilt at the same address. Another job got its id, and it exited with 0 for a night that never trained.

**Cause.** The link to the leader reconnected to whatever answered with the token.

**Fix.** Commands and programs keep to the cluster that they first reached, and `submit` exits with 69 if another has replaced it. Only the dashboard follows a new cluster.

**Test.** `test_submit_does_not_take_a_rebuilt_clusters_job_for_its_own` in `tests/cli/test_scheduler.py`.
