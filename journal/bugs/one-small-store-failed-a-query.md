# One small store failed a query that fitted elsewhere

**Found** by an independent check (a model) of the path of a row.

**Seen.** Adding a node with a smaller store made a query fail at once.

**Cause.** A store's refusal of room for a block counted as the task's own error.

**Fix.** It counts as the machine's, and the task goes to the nodes with the largest store.

**Test.** `tests/data/engine/test_blame.py`.
