# A filter skipped an Iceberg file whose bound was cut to milliseconds

**Found by** trying the leads of the independent checks (a model). A public report says that Delta's UniForm writes such bounds.

**How it showed.** PyIceberg was made to cut them alike. A filter for a file's last time then gave no row.

**Cause.** The upper bound was trusted, and lay below that time.

**Fix.** A time's upper bound counts as a millisecond later. So a file that ends just before a filter's start may be opened in vain. No table from UniForm itself was tried.

**Test.** `tests/data/lake/test_reading.py`: `test_an_iceberg_time_is_not_pruned_by_a_bound_that_was_cut_to_milliseconds`.
