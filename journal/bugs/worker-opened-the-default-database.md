# A worker opened the default database

**Found by** an independent check of clients and connectors (a model).

**How it showed.** The program called `init(url)`. A worker found `None`, ran the lazy `init()`, and silently read another database.

**Cause.** Any code that opens a missing connection was trusted to open the same one.

**Fix.** The sources are searched for the ways in which the variable is assigned, with each call's arguments put in (`fallbacks.py`). If one differs from all the lazy ways, a worker's use of the connection is refused. A task may still call `init(url)` itself, and a function that keeps its arguments in variables is trusted, since those travel.
Asking both connections where they lead would be exact, but libraries share no way to ask that.

The search reads text, so it also refuses two spellings of one address. It misses an address that comes from the environment, or that passes through a further function.

**Test.** `tests/runtime/test_replaced_objects.py`: `test_a_worker_does_not_fall_back_on_another_database`.
