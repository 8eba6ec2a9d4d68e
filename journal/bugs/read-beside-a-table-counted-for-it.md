# A read of a file beside a table counted as one of the table

**Found** by an independent check (a model), before any release had it.

**Seen.** A job found no table `data/t`, or had written it once, and then read `data/lookup.parquet`. Its next overwrite deleted another job's rows.

**Cause.** The file's read was noted for `data`, and so for all within that. It took the place of the earlier read of the table.

**Fix.** A read in a folder around the table counts only if it has met the table's files, or has asked for a whole folder.

**Test.** `test_a_read_of_a_file_beside_a_table_is_no_new_read_of_that` in `tests/data/test_seen_tables.py`.
