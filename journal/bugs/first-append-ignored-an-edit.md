# A retry ignored an edit of a table's first append

**Found by** an independent check (a model).

**How it showed.** Another order of steps, or another option of the reader, left the old rows.

**Cause.** The write comes back with the table as a further input, so only the sets of the two plans' steps were compared.

**Fix.** A note also has the readers and steps that the new rows pass, in order. A further step is taken for one that only an existing table gets, but not once the script above has been edited. That costs a refusal on the first night of such a program. The readers also identify a first append from `dl.range`, which was refused.

**Test.** `test_a_retry_does_not_ignore_an_edit_of_a_tables_first_append` and `test_a_retry_keeps_a_first_append_from_a_range`.
