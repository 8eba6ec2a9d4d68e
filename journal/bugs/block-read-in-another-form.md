# A block was read in another form

**Found by** an independent check of failures at scale (a model).

**How it showed.** One of two machines rebooted while rows were being made. The restarted program trained on 16,362 rows
that were not in the dataset, and exited with 0.

**Cause.** A block's name had the digest of its plain bytes, but each attempt decided from the live nodes whether to
compress it. The store kept the first attempt's object under that name, and the reader took it for the new form.

**Fix.** The name now holds the chunk size and stride too, so two forms never share an object. An unused object of the
other form stays until its query ends.

**Test.** `test_a_block_that_an_attempt_left_in_another_form_is_not_read` in `tests/training/test_rerun_identity.py`.
