# A retry was refused for the order of its rows in memory

**Found by** an independent check of retries (a model). 0.4.0 was right.

**How it showed.** A job joined a frame that Polars had grouped, and wrote the result. Each retry raised `ResumeError`, though nothing had read that folder.

**Cause.** [Other rows from memory](rewrite-of-rows-in-memory-runs-twice.md) over the job's own write are doubted. They were compared in order, and Polars gives groups in any.

**Fix.** A frame on a join's right side is compared in any order if its keys are unique, or the join only filters. Its order then cannot change the result, so the write is made again as in 0.4.0. It costs two more passes over that frame.
Allowing repeated keys too let a shuffle in place through a join happen twice, as an independent check (a model) showed.

**Still open.** Any other frame is refused. Comparing all in any order was tried, and undone. An independent check (a model) shuffled a table in place with Polars, and a restart shuffled it again, so the model was tested on rows that it had trained on.
Polars reads in native code, so such rows cannot be told from a group's. Passing over the write was rejected: a retry whose edit sorts the rows otherwise would keep the old order in silence.

**Test.** `tests/data/engine/test_replaced_writers.py`: `test_the_same_rows_in_another_order_are_written_again` has the expected failure too, and the trial broke `test_a_shuffle_in_place_is_not_made_twice`.

An independent check (a model) found that unique keys are not seen behind a `rename`, a `filter` or a computed key. There was no time for that, and it is one more expected failure of the same test.
