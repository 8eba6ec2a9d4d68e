# A row of texts that equals the header is left out

**Found by** a check of the limits that the manual and the journal listed (a model).

**How it showed.** A CSV file with the header `code,size` and the rows `1,7`, `code,size` and `3,9` gave two rows.

**Cause.** A repeated header among numbers is taken for the seam of two joined files.

**Fix.** None is possible without the user's word. These are the very bytes of two files that `cat` joined, which 0.4.0 promised
to read with no option. Keeping the row would turn their numbers into text, and a refusal would stop them. With `pl.String` for
the columns, the row is kept.

**Test.** `tests/data/test_silent_changes.py`: `test_a_row_of_texts_that_equals_the_header_is_kept_or_refused`, an expected
failure.
