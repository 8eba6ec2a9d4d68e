# A restarted actor's constructor appended twice

**Found by** an independent check (a model).

**How it showed.** The table had its rows twice.

**Cause.** Each restart made a new record for the constructor, so it was always its first run.

**Fix.** The record keeps the count, and the rules for a task that runs again apply. It costs nothing.

**Test.** `tests/data/engine/test_workers_appends.py`.
