# A late file made a split's sides overlap

**Found by** a check of the limits that the manual and the journal listed (a model).

**How it showed.** A file arrived between the queries of the two sides, and 1,611 of 4,037 held-out rows were training rows.

**Cause.** Each query listed the files anew, and a row's side goes by its place.

**Fix.** The sides of one call share the listing that the first of them used, or that was made when one was sent to a task.
Listing at the call itself would have overridden the files that a restarted program gets back. A kept side no longer sees new
files. Two programs still need the same files, or `by=`: a draw that ignored
other files would change every split's sides, and a refusal would stop each nightly job whose folder grows.

**Test.** `tests/data/test_one_value.py`: `test_the_sides_of_a_split_see_the_same_files`.
