# A repeated write dropped rows that were new

**Found by** an independent check (a model).

**How it showed.** A gang appended amounts from a queue, and three of seven were missing. A retry's row that named its
model was dropped.

**Cause.** The digest of rows from memory left out a gang's floats, and any column with a fresh part.

**Fix.** Every column counts, and other rows are refused. So a gang that writes its timings with `write_parquet` no
longer survives a repeated step.

**Test.** `test_a_repeated_step_that_brings_other_input_is_refused` in `tests/data/engine/test_rewrites_in_a_gang.py`,
and `test_a_stamp_in_appended_rows_needs_once` in `tests/data/engine/test_repeated_writes.py`.
