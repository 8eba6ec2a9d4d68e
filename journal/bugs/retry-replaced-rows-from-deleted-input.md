# An unedited retry replaced rows from memory whose input was gone

**Found by** seed 166 of the 300 seeded nights.

**How it showed.** The program read its inbox with Polars, overwrote a partition, deleted the input and failed. The retry replaced 40 rows with those of a late file, with exit code 0.

**Cause.** A retry with `overwrite=True` could replace any rows from memory, since they name no source.

**Fix.** A note has a sample of the files in the folders that the program had listed, and the write is refused if one has gone. It costs a refusal when such a file had nothing to do with the rows. The sample first passed over files that came after the program's start, which an independent check (a model) showed to lose rows too.

A listing by native code or on S3 is not seen, nor is a file in the middle of a long folder. So a retry now replaces rows from memory only if something explains the others: an edit above the write, a new run, or a listed file that has changed. That costs [a refusal](unedited-retry-refused-rows-from-memory.md) when an unedited retry fetches other rows from a server, or sums a folder that has grown.

**Still open.** In those cases the retry still replaces rows whose input went unseen, or which a server has read from that table. To refuse it would stop every mended retry from publishing its scores, which the rules allow.

**Test.** `test_a_retry_keeps_rows_from_memory_whose_listed_input_is_gone`.
