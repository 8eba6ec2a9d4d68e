# A column was filtered by the statistics of a struct's field

**Found by** an independent check of the file connectors (a model) as a lead, and shown by a later check (a model).

**How it showed.** On S3, a filter on a column `a.b` gave no rows of 195,000 if the file also had a struct `a` with a field `b`.

**Cause.** Both have the same path in the footer, and the first was taken.

**Fix.** A path that occurs twice decides nothing, so such a column's row groups are all read.

**Test.** `tests/data/test_silent_changes.py`: `test_a_structs_field_does_not_lend_its_statistics_to_a_column_with_its_path`.
