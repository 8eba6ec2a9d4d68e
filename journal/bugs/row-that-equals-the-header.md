# A row of texts that equals the header is left out

**Found by** a check of the limits that the manual and the journal listed (a model).

**How it showed.** A CSV file with the header `code,size` and the rows `1,7`, `code,size` and `3,9` gave two rows.

**Cause.** A repeated header among numbers is taken for the seam of two joined files.

**Fix.** These are the very bytes of two files that `cat` joined, so only the user knows. Release 0.5.0 left the line out, which spared joined files an option. Now a line that only
guessed types tell from a row is refused, and `repeated_headers="skip"` lifts that. A chosen type, a byte-order mark or a title still settles it. The option is no part of a
run's fingerprint, so a half-finished run resumes with it, and a job that 0.5.0 began needs none.

**Test.** `tests/data/test_silent_changes.py`: `test_a_row_of_texts_that_equals_the_header_needs_the_users_word`.
