# A retry with another `--env` value kept the old model

**Found by** an independent check of the operator's tools (a model).

**How it showed.** The variable was read in a `map_batches` function, in a module or under a computed name, and mattered only after the third step. The finished run was kept, and an unfinished one mixed both values.

**Cause.** A variable counted only if `fn` spelled its name. Otherwise three equal steps were taken for proof.

**Fix.** Members and executors report each name that the user's code asks `os.environ` for, set or not, and it is compared as a file is. Reads by known libraries do not count, so a rotated key for S3 costs no run. The watch is marked as a constant for `torch.compile`, which failed on the first version.

**Test.** `test_a_variable_that_a_function_has_read_counts_whenever_it_matters` in `tests/training/test_retry_edits.py`.
