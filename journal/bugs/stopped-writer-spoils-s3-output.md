# A writer that had been stopped spoiled its successor's output on S3

**Found by** an independent check of the file connectors (a model).

**How it showed.** A slow job was started again. The new one succeeded. The old one then moved in its marker and some files and failed, and the table
was unreadable for good.

**Cause.** Writers stopped each other by removing a staging folder. On S3 that folder comes back with the next object, and nothing checked that the
staged files were there.

**Fix.** A staging folder is open only while it has a file that is written once, at the start. A write checks that file and all of its staged files
before it commits.

**Test.** `tests/data/test_commits.py`: `test_a_writer_stops_at_each_step` and `test_a_write_whose_staged_file_is_gone_changes_nothing`.
