# Each worker repeated an insert behind a flag

**Found by** an independent check (a model).

**How it showed.** A table of runs got a row from the program, and one from each worker.

**Cause.** A worker repeats a set-up unless it is seen to act outside the process, and SQL was not looked at.

**Fix.** A set-up that spells out an insert, update, delete or drop is not repeated, unless it mentions a temporary table, `:memory:` or `on conflict`. If the worker needs something else of it, the call is refused.

**Left.** A statement in a variable, or a request by an unknown name. A login and an order are both a POST, and only the first must be repeated, so nothing that a process sees tells them apart.

**Test.** `test_an_insert_behind_a_flag_happens_once`.
