# The lineage kept closures beyond its limit

**Found by** an independent check of the faults that the journal and the manual listed (a model).

**How it showed.** A program grew by 592 MB, against a limit of 128 MiB.

**Cause.** A function's bytes were not counted.

**Fix.** They count once, while any record has that function.

**Test.** `tests/runtime/test_keeping_values.py`: `test_the_lineage_counts_each_functions_bytes_once`.
