# The backup dropped the stages of an unfinished key

**Found by** an independent check of the operator's tools (a model), on a real Slurm.

**How it showed.** A keyed job trained three stages of one name, and failed. Another job, on a new cluster, moved the first stage out of the backup and removed its nodes' folders, so the retry was refused for good. Stages that child processes had trained left the backup while their job still ran.

**Cause.** The backup kept the runs whose `job` was unfinished in this cluster's records. An adopted run has no job there, and a child's run has the child's.

**Fix.** A run belongs to a key. Its description has the key's digest, and the key is unfinished while the backup has its log. A child's run goes by its parent. A key that is never retried keeps its stages until the name has a newer run.

**Tests.** `tests/backup/test_job_logs.py`: `test_they_stay_while_another_cluster_trains_another_name` and the next.
