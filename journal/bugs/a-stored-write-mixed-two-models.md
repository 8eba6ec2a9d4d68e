# A stored write mixed two models

**Found by** an independent check (a model) of programs and jobs.

**How it showed.** A stored write scored rows with a named model. Another job trained that name, the program's machine was lost, and the table had scores of both.

**Cause.** The name was pinned under a token of the process, while blocks are adopted by the query's prefix.

**Fix.** It is pinned under the prefix.

**Test.** `tests/steps/test_running_again.py`.
