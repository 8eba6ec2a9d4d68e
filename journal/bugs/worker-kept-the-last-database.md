# A worker kept its connection to the last database

**Found by** an independent check of clients and connectors (a model).

**How it showed.** A program used `if db is None` for two tenants in turn. The second's rows went silently into the first's database.

**Cause.** All connections leave the same hole in a pickle, so the worker's old one seemed equal to the program's new one.

**Fix.** The copy of the variables has a mark for each variable, which changes whenever it holds other connections. A worker that sees a new mark drops those that it has opened there.
Dropping them at any change of a variable was considered. It would reconnect for each task of a program that counts its calls, and miss an address that is the script's own variable.

**Test.** `tests/runtime/test_replaced_objects.py`: `test_a_worker_opens_another_connection_when_the_program_has`.
