# A replaced sample of another day failed a read

**Found by** an independent check of 0.8.0 (a model).

**How it showed.** Beside three busy writers, 10 of 111 reads of an unchanged day on S3 raised `DataLostError`, some for a marker.

**Cause.** The reader takes its types from files of any day, and one had gone when it was opened.

**Fix.** The reader surveys the table again, and never samples a marker.

**Test.** `test_a_sample_that_has_been_replaced_stops_no_query_of_another_day` in `tests/data/test_others_tables.py`.
