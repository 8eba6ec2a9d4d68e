# A write deleted a Delta table's live file

**Found by** an independent check of writes, S3 and file formats (a model).

**How it showed.** With column mapping a partition's folder has a name such as `7f`, and an overwrite there was accepted. Rows in a new folder inside a table went with its next vacuum. `read_parquet` gave dead rows for such folders, and for links to them.

**Cause.** Readers and writers each looked upwards, but only through `data` and names with `=`.

**Fix.** Both ask `Enclosing.table`, which looks for a log by name in every folder above, through links too. On S3 it costs four requests for each level, made side by side. Folders that the user may not list cannot be checked. An independent check (a model) found that a project's own `metadata/trips.metadata.json` then shut all its folders. Only names that begin with a version or a UUID count now.

**Test.** `test_another_formats_table_is_not_overwritten` and `test_no_folder_of_another_formats_table_is_read`.
