# Short steps held up the drain of an idle node

**Who found it.** An independent check (a model) of a record of jobs under faults.

**How it showed.** An idle node was not drained while a job went through steps of 5 s.

**Cause.** Each new attempt counted for 10 s as a possible holder of rows.

**Fix.** Not on a node that has since reported an empty store.

**Test.** `tests/control/test_leaving.py`.
