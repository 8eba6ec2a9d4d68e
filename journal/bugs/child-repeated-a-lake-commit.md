# A child process repeated its commit to a lake table

**Found by** an independent check (a model).

**How it showed.** A restarted program kept its first snapshot, saw its rows missing, and had a child append them again.
The error came afterwards.

**Cause.** Nothing said whether the first attempt could have committed, so Drumline waited to see the table change once
more.

**Fix.** A program notes its first use of a child, a connection or an engine after a read. If a later attempt keeps an
older snapshot of that table, such a use raises before it happens. A program that only reads, and also makes
connections, must now state its version.

**Test.** `test_a_job_stops_before_another_process_repeats_its_append` in `tests/data/lake/test_changed_tables.py`.
