# A round that was named by its counter got an earlier round's run

**Found by** an independent check (a model) of the fix for [skipped rounds](skipped-round.md).

**How it showed.** A loop counted the files in `todo/`, trained `m0`, `m1` and so on, and removed a file in each round. After a restart the third shop got the first one's model, with exit code 0.

**Cause.** Rounds with different names were not checked for marks, so that a sweep may save into a folder that its function lists. But a name that is made from the counter begins again with it.

**Fix.** Such rounds pass only if their `range` has plain, unchanged bounds, and the program has not listed that folder itself. To pass only paths that have come would miss a folder of `done` marks, and the note has only a digest of the listing. It costs a refusal for a sweep whose program and function both list a folder that it saves into.

**Still open.** A loop with fixed bounds that only tests for its marks looks just like such a sweep.

**Test.** `test_a_round_that_is_named_by_its_counter_gets_no_earlier_rounds_run`, where that loop is an expected failure.
