# A file of DuckDB's version 2 was called damaged on S3

**Found by** an independent check of writes, S3 and file formats (a model).

**How it showed.** A column of 32-bit hashes failed with "InitBlock EOF". The file read from a disk.

**Cause.** Only Arrow decodes remote or very large row groups, and it cannot decode these deltas. Polars can.

**Fix.** If Arrow fails on a row group with such a column, and the pages pass their checksums, the group and the footer go to a sparse file on the node's disk, and Polars decodes the rest. That fetches the group twice, and holds it whole in memory.

**Test.** `tests/data/test_whole_tables.py`: `test_duckdbs_version_2_is_read_where_arrow_decodes`.
