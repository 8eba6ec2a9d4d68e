# A named partition took a hidden copy with it

**Found by** an independent check of 0.8.0 (a model).

**How it showed.** `partitions=` and `drop_partitions` also deleted `.before/day=1` and Spark's `_temporary/.../day=1`.

**Cause.** The key's folder was matched at any depth.

**Fix.** It is matched only on a path that readers follow. All inside the partition itself is still replaced, or a failed Spark
job's files there would stop readers for good.

**Test.** `test_a_folder_that_readers_leave_out_is_no_partition` in `tests/data/test_others_tables.py`.
