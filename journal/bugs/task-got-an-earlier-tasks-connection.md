# A task got an earlier task's connection

**Found by** an independent check (a model).

**How it showed.** `get("a")` and `get("b")` opened a database under `if db is None`. On one worker, both read `a`.

**Cause.** Any library's object that a task put in place of `None` stayed, as a model does.

**Fix.** Nothing stays if it holds a socket, or an object whose class is named as a connection or a client. Each such task now connects again, and loads again a model that it loaded beside the connection.

**Left.** A change to a model that stays. One made by the task that loaded it cannot be told from the load: `M = load(); M.eval()` and `M = load(); M.tune()` differ only in what the user means. Seeing later tasks' changes takes a pickle of the model after each. Letting nothing stay was the earlier design, which [loaded a model for every task](../what-workers-inherit.md), and the manual now promises otherwise.

**Tests.** `test_a_later_task_does_not_get_an_earlier_ones_connection` and `test_nor_one_inside_another_object`.
