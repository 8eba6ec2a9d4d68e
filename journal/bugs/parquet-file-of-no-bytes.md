# A Parquet file of no bytes was skipped

**Found by** an independent check of the file connectors (a model).

**How it showed.** A folder gave 200 rows for 300, with no word.

**Cause.** Empty files were left out for all formats.

**Fix.** One that is named as Parquet raises `InputError`. Hive's empty files without an extension, and markers of S3 folders, are
still passed over.

**Test.** `tests/data/test_silent_changes.py`: `test_a_parquet_file_of_no_bytes_is_refused`.
