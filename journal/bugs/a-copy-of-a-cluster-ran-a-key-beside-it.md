# A copy of a cluster ran a key beside the original

**Who found it.** An independent check (a model) of the operator's tools.

**How it showed.** A standby was made from a copy of a cluster's folder. It took a running key with no handover, and the step ran on both.

**Cause.** A key's claim named only the cluster's id, which the copy shares.

**Fix.** It also has the epoch of the records in which the key was taken, which `confirm-records` raises. A job that was already running in the copied records keeps its epoch. The side with the lower term then loses the key at its next write.

**Test.** `test_a_copy_of_a_cluster_takes_a_key_as_any_other_would` in `tests/backup/test_rebuilt.py`.
