# A restarted write deleted another program's files without `overwrite`

**Found by** an independent check of the file connectors (a model).

**How it showed.** A submitted program was killed in a write. Its successor deleted `out/summary/*.parquet`, which another program had written
meanwhile.

**Cause.** To replace what its predecessor had left, a successor turned `overwrite` on.

**Fix.** It is given its predecessors' tags, and may replace only files with those. Any other file that comes during the write fails it.

**Test.** `tests/data/engine/test_replaced_writers.py`: `test_a_restarted_write_without_overwrite_deletes_nobody_elses_file`.
