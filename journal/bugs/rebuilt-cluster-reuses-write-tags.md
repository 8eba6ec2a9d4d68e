# A rebuilt cluster took old files for its own

**Found by** an independent check of the file connectors (a model).

**How it showed.** On a cluster that was rebuilt with its old token, a write without `overwrite` replaced the earlier cluster's files, and a restarted
job skipped its write and kept last night's rows.

**Cause.** A write's tag came from the token and the job's id, and ids begin again at j1.

**Fix.** It comes from a random value in the job's record, and has 64 bits in place of 32. A job that an earlier release began keeps its tags.

**Test.** `tests/data/engine/test_replaced_writers.py`: `test_a_rebuilt_cluster_does_not_take_old_files_for_its_own`.
