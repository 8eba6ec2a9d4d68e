# Rows from named files undid another job's commit

**Found** by an independent check (a model), and kept as an expected failure.

**Seen.** An overwrite with collected rows undid a commit, with no error. They came from a list of files, a narrow pattern, over 16 tables, or a folder around or within the table.

**Cause.** The first three reads were not noted, and the last was noted under another name.

**Fix.** A read of single files notes which write made them. Many tables are noted as one, under the folder that has them all, and the notes of nested folders are judged together.

**Test.** `test_rows_undo_no_commit_however_their_files_were_named` in `tests/data/test_seen_tables.py`.
