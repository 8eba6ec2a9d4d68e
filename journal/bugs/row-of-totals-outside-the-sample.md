# A row of totals outside the sample was read as data

**Found by** the manual's own limits, tried by an independent check (a model).

**How it showed.** A CSV file of 6 MB that ended with `Total` doubled the sum, while 1,000 rows of it were refused.

**Cause.** Only the samples were looked at, since the test needs the sum of the whole column.

**Fix.** The task that meets such a label near a file's end reads that file again, up to its first such label, and compares the
sums. A first fix refused by the label alone. That failed sound files whose last row was of a firm called Total, on whichever
night it came last.

Subtotals and rounding are allowed for. A total that is no sum of the file's own rows looks like that firm's, and is still read.

**Test.** `test_a_last_row_of_totals_is_refused_whatever_was_sampled` in `tests/data/test_text_files.py`.
