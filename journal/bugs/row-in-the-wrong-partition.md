# A row lay in another day's partition

**How it showed.** A write to `table/day=2` took a row whose `day` was 1. Drumline then read the column's day, and Polars and DuckDB the folder's. A list of two partitions' folders was refused if only one had been written by `partition_by`, and the advice gave null days.

**Cause.** The writer did not look at the keys in its own path. The reader took keys only from the folders below those that were named.

**Fix.** Such a row is refused, and the key goes to the footer as with `partition_by`. A file that lacks a key which others have takes it from its folder. See [named partitions](../named-partitions.md).

**Test.** `tests/data/test_partitions.py`.
