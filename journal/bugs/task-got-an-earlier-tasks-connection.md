# A task gets an earlier task's connection

**Found by** an independent check (a model).

**How it showed.** `get("a")` and `get("b")` opened a database under `if db is None`. On one worker, both read `a`, as they do in one process.

**Cause.** Any library's object that a task puts in place of `None` stays, as a model does.

**What failed.** 0f89dbc1 let nothing stay that held a connection. An independent check (a model) then ran a `functools.cache` function that
opens a global connection. The cache stayed and the connection went, so every later task found `None`. That program is right in one process
and this one is not, so the fix was undone.

**Also left.** A change to a model that stays. One made by the task that loaded it cannot be told from the load: `M = load(); M.eval()` and `M = load(); M.tune()` differ only in what the user means. Seeing later tasks' changes takes a pickle of the model after each. Letting nothing stay was the earlier design, which [loaded a model for every task](../what-workers-inherit.md), and the manual now promises otherwise.

**Tests.** `test_a_later_task_does_not_get_an_earlier_ones_connection`, an expected failure, and `test_a_connection_that_a_cached_function_opened_stays_with_that_cache`.
