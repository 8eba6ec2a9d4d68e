# A whole copy of a table was refused

**Found by** an independent check of writes, S3 and file formats (a model).

**How it showed.** A table shrank from five partitions to three, and its copy was said to lack two.

**Cause.** The receipts of replaced writes counted too.

**Fix.** Only a folder's newest receipt counts. It costs nothing.

**Test.** `test_a_whole_copy_of_a_table_that_has_shrunk_is_read`.
