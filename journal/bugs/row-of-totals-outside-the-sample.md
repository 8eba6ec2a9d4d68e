# A row of totals outside the sample was read as data

**Found by** the manual's own limits, tried by an independent check (a model).

**How it showed.** A CSV file of 6 MB that ended with `Total` doubled the sum, while 1,000 rows of it were refused.

**Cause.** Only the samples were looked at, since the test needed the sum of the whole column.

**Fix.** The task that reads a file's last row refuses it by its label, if a number follows. The test of the sum is gone, so a
firm called Total in the last row now needs `total_rows="keep"`.

**Test.** `test_a_last_row_of_totals_is_refused_whatever_was_sampled` in `tests/data/test_text_files.py`.
