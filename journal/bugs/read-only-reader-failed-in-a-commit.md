# A reader without the right to write failed during a sound commit

**Found by** an independent check of clients and connectors (a model).

**How it showed.** It was told to read the table as a user who may write.

**Cause.** A reader completes any commit that has been decided, and took its own failure for the end.

**Fix.** It waits up to 10 s for the writer. A longer commit that shows progress gives the old rows, as before. If the writer has died, the error now comes 10 s later.

**Test.** `test_a_user_who_may_only_read_waits_for_a_commit_under_way`.
