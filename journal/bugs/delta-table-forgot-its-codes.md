# A Delta table forgot its vocabulary's codes

**Found by** a tester of the clients (a model).

**How it showed.** `init_from` on rows from `read_delta` took a refitted vocabulary's other codes, which is refused through
`write_parquet`.

**Cause.** `write_delta` wrote no note in its footers, and only one file of a table was asked for one.

**Fix.** Both writers make their notes in one place, and a merge carries the old files' over. A reader asks one file of each write
that its filters keep. Another library's compaction still drops the notes.

**Test.** `test_a_table_remembers_the_codes_of_the_rows_that_a_query_reads` in `tests/data/lake/test_writing.py`.
