# A frozen collector hid a log, and a scratch file was held in memory

**Found by** an independent check of the fixes (a model).

**How it showed.** After `gc.freeze()`, a log was no longer flushed. A temporary file of 300 MB that the loop only read took 1.6 GB, and went into each checkpoint. No release had either.

**Cause.** The new search forgot the streams that it knew, and a temporary file's state was all its bytes.

**Fix.** Known streams are kept. A digest stands for a large temporary file while it has set-up's contents.

**Test.** `test_a_log_is_flushed_after_the_collector_has_been_frozen` in `tests/training/test_whole_files.py`, and the second below it.
