# A file was saved while its writer held a part of it

**How it showed.** After a restart, a gzip file or a Parquet file lacked the saved steps, SQLite lacked uncommitted rows, and a writer in `gang.folder` went on at the file's end.

**Cause.** Only Python's own buffers were flushed, and every writer was taken to append.

**Fix.** A file that anything but a plain Python stream holds open for writing bars a checkpoint. Native code may keep an appended log, an empty file, a mapping or a database, whose journal shows a transaction. Positions are saved with `gang.folder`.

**Tests.** `tests/training/test_files_written_again.py`.
