# Each worker repeated an insert behind a flag

**Found by** an independent check (a model).

**How it showed.** A table of runs got a row from the program, and one from each worker.

**Cause.** A worker repeats a set-up unless it is seen to act outside the process, and SQL was not looked at.

**Fix.** A set-up that spells out an insert, update, delete or drop is not repeated, unless it mentions a temporary table, `:memory:` or `on conflict`. If the worker needs something else of it, the call is refused.

A second check (a model) hid an insert behind an SQL comment, and had an unrelated `duckdb.connect()` excuse one. Comments are now passed over, and the module's constants are read too. Requiring that every database which the set-up opens be in memory (a063195a) was undone: a third check found that it refused a cache which is filled from a file. `insert or replace`, like `on conflict`, says that it may be repeated. Refusing it would stop sound programs, to catch only a table without a key.

**Left.** A statement that is computed, lies in a container or another module, or stands beside a database in memory. Also a request by an unknown name. A login and an order are both a POST, and only the first must be repeated, so nothing that a process sees tells them apart.

**Test.** `test_an_insert_behind_a_flag_happens_once` and `tests/runtime/test_sql_behind_flags.py`.
