# A renamed table could not start afresh

**Found by** an independent check of the gang and its tables (a model).

**How it showed.** The advice to rename a table failed in `gang.track`.

**Cause.** The module compared its table's count of updates with that of the earlier run's other table.

**Fix.** A table that starts afresh skips that check during set-up. It costs nothing.

**Test.** `test_a_renamed_table_starts_afresh_in_a_tracked_model`.
