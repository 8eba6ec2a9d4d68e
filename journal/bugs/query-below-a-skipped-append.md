# A query below a skipped append gets the answer from above it

**Found by** an independent check (a model). **Open.**

**How it shows.** A program counts a table and appends to it only if its own mark is missing, and then counts it again. After a restart the second count is the first one's, with exit code 0.

**Cause.** A query's place is a digest of its expression, so that an edit may move it. Equal expressions on two lines are one place.

**Why it is open.** There was no time to try a fix.

**Test.** `test_a_query_below_a_skipped_append_sees_its_rows` is expected to fail.
