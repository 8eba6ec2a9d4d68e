# Adopted runs outgrew one record

**Who found it.** An independent check (a model) of the limits of size. It was a lead from reading.

**How it showed.** The backup's record had 38 bytes for each adopted run, so a backup of 27,000 runs would end a rebuilt cluster's controller at each start.

**Cause.** One record held a map that grew with the cluster's age.

**Fix.** Each adopted run has a record of its own, and runs are adopted in pages of 200. The map of 0.8.0 is moved at the first start.

**Test.** `test_no_record_grows_with_the_adopted_runs` in `tests/backup/test_bounds.py`.
