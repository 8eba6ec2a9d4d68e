# A lost job was taken to have made every later change

**Found by** an independent check of the operator's tools (a model).

**How it showed.** A finished run had looked for a file. The cluster went, the user added the file, and the retry on a new cluster kept the stale run.

**Cause.** A change before a try's end counts as the job's own, and a job that was still running was dated at its adoption.

**Fix.** Such an end is marked as only a bound. Who made the change cannot be known, so a write is made again, which its own rules keep harmless,
and a run is refused, since training it again might start from its own result. The cost is that refusal for a run that tests for a file which
its program then saves. Dating the end at the last recorded call would have trained such a run twice.

**Test.** `tests/backup/test_late_retries.py`: `test_a_file_that_came_after_its_cluster_was_lost_is_not_taken_for_its_own`. The next, an expected failure, shows the cost.
