# An overwrite or a replacement undid another job's rows

**Found by** three independent checks of 0.8.0 (models).

**How it showed.** A job read a Delta table or kept rows, another job added rows, and the first wrote its mended rows back. Both
exited with 0, and the added rows were gone.

**Cause.** The base of a write came from its plan, or from one process's memory.

**Fix.** [The job's reads are noted](../seen-versions.md), whatever call or process makes them. A table's copy is no longer taken
for the table.

**Test.** `test_no_write_undoes_a_commit_since_the_jobs_read_however_the_rows_went` and those after it in
`tests/data/lake/test_writing.py`, `test_any_call_that_gives_rows_counts_as_a_read` in `tests/data/test_kept_rows.py`, `tests/data/test_seen_tables.py`, and the last test of `tests/steps/test_stored_delta_writes.py`.
