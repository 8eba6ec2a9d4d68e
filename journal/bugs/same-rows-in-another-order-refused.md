# A retry was refused for the order of its rows in memory

**Found by** an independent check of retries (a model). 0.4.0 was right.

**How it showed.** A job joined a frame that Polars had grouped, and wrote the result. Each retry raised `ResumeError`, though nothing had read that folder.

**Cause.** [Other rows from memory](rewrite-of-rows-in-memory-runs-twice.md) over the job's own write are doubted. They were compared in order, and Polars gives groups in any.

**Fix.** They are compared in any order, as a task's are. It costs one more pass over the frame.

**Test.** `test_the_same_rows_in_another_order_are_written_again` in `tests/data/engine/test_replaced_writers.py`.
