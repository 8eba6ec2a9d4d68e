# One reset of a lesser connection was never mended

**Found by** a later independent check of the core under link and disk faults (a model).

**How it showed.** It failed a task's import, failed a run whose rank called `dl.get`, silenced a rank's heartbeats, or
broke the program's store for good.

**Cause.** Each of these connections was opened once, and its error went to the user's code or nowhere.

**Fix.** Imports, heartbeats and the program's store connect again. A worker that loses its connection for refs ends, so
its task or gang starts again.

**Test.** `tests/runtime/test_resets.py`: the first four tests.
