# A CSV file that was cut in its last field was read

**Found by** a check of the limits that the manual and the journal listed (a model).

**How it showed.** 125000 was read as 12, and 500 rows were missing.

**Cause.** A last line need not have a line end.

**Fix.** It must where most sampled files, and at least two, have one. A hand-edited file among written ones needs
`last_line_end="optional"`. A lone file, or a cut at a line end, is valid as it stands.

**Test.** `tests/data/test_silent_changes.py`: `test_the_one_csv_file_without_a_last_line_end_is_refused`. The two open cases are expected
failures of `test_a_csv_file_that_was_cut_is_refused` in `tests/data/test_unnoticed_damage.py`.
