# A row of totals was read under a declared schema

**Found by** a check of the limits that the manual and the journal listed (a model).

**How it showed.** A column's sum was 1400 for 700.

**Cause.** The check was part of guessing types.

**Fix.** It also runs with `schema=`, on up to ten files of up to 4 MiB, which are read for that. `total_rows="keep"` keeps such a
row. One without a label cannot be told from a record whose key is empty and whose number happens to be the sum.

**Test.** `tests/data/test_silent_changes.py`: `test_a_row_of_totals_is_refused_under_a_declared_schema`.
`test_an_unlabelled_row_of_totals_is_refused` in `tests/data/test_unnoticed_damage.py` is an expected failure.
