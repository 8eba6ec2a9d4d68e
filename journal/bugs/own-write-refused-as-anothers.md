# A write was refused for the job's own change

**Found** by CI, in `tests/data/test_table_model.py::test_in_s3[2]`, and by that test's model of a table.

**Seen.** `write_parquet` said that another job had changed a partition. The job itself had written to a folder around or within the table, had deleted a folder by hand, or had read a table of that name on another store.

**Cause.** Reads and writes were noted under the table's name alone, and any missing folder counted as a commit.

**Fix.** The notes of nested folders are judged together, and those of S3 go by the store's endpoint. A missing folder conflicts only if another job has left a receipt, and its slip is gone.

**Test.** The last three in `tests/data/test_seen_tables.py`.
