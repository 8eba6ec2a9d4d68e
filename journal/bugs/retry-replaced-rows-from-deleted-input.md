# An unedited retry replaced rows from memory whose input was gone

**Found by** seed 166 of the 300 seeded nights.

**How it showed.** The program read its inbox with Polars, overwrote a partition, deleted the input and failed. The retry replaced 40 rows with those of a late file, with exit code 0.

**Cause.** A retry with `overwrite=True` could replace any rows from memory, since they name no source.

**Fix.** A note has a sample of the files in the folders that the program had listed, and the write is refused if one has gone. It costs a refusal when such a file had nothing to do with the rows. A listing by native code or on S3 is not seen.

**Test.** `test_a_retry_keeps_rows_from_memory_whose_listed_input_is_gone`.
