# Kept rows had the old time or id, and the program the new

**Found by** an independent check (a model).

**How it showed.** A sync emptied its table, a batch got no scores, and a model was tested on its training rows. A retry
ignored an edited date after midnight, and kept the scores of a rejected model.

**Cause.** Values that looked fresh, or had moved with the clock, were ignored or swapped for the first attempt's. The
program went on with the new ones.

**Fix.** Queries, paths and names are compared exactly, apart from names from `tempfile`. That covers staged rows too,
and a table's first write that comes back as an append. Such programs now need `dl.once`, of which the first attempt
warns.

**Test.** `test_a_stamp_in_appended_rows_needs_once` in `tests/data/engine/test_repeated_writes.py`, and
`test_a_call_that_differs_is_refused_and_once_mends_it` in `tests/training/test_passed_runs.py`.
