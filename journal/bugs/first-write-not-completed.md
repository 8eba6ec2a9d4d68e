# Readers did not complete a table's first write

**Found by** an independent check of the new commit (a model).

**How it showed.** A write to a new folder was killed just after its verdict. Readers found no file, and the next write was refused because the folder had files. No release had this bug.

**Cause.** Readers looked for staging folders only beside the files that they had found.

**Fix.** A search that finds nothing looks in its root, and in the table of which that is a partition. It costs no request where there are files.

**Test.** `test_a_reader_completes_a_tables_first_write` in `tests/data/test_commits.py`.
