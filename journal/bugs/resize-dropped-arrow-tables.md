# A resize dropped each rank's Arrow table

**Found by** an independent check of the gang (a model).

**How it showed.** From 3 workers to 2, 10,000 of 12,000 collected rows were left.

**Cause.** All Arrow and lazy Polars objects had one summary, so ranks never differed in them.

**Fix.** Their pickles are digested, and the resize is refused. Such tables are now hashed once in each epoch that may be saved.

**Test.** `tests/training/test_edited_constants.py`.
