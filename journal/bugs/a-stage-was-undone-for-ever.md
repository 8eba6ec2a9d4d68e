# A stage was undone for ever

**Found** by an earlier storm of losses, and kept as an expected failure.

**Seen.** If no machine outlasted one of its tasks, a query neither ended nor failed.

**Cause.** A lost machine never counts against a task.

**Fix.** A stage fails, with the cause, once lost machines have undone it eight times over, and at least 16 runs, with no progress meanwhile. Progress is any task's first output, or a new demand, as when a gang moves on. Counting without that would have failed long runs that were getting on.

**Test.** `tests/data/engine/test_blame.py`, and `test_a_query_ends_or_fails_though_no_machine_outlasts_one_of_its_tasks`.
