# A query at the top of an imported module hung

**Found by** an independent check of modules' variables (a model).

**How it showed.** A module put an object of its own class in another module, and then ran a query. The program that imported it hung with no message. No release had this bug.

**Cause.** A query pickled the changed variables on Drumline's thread. Pickling a class waits for the import of its module, which was waiting for the query.

**Fix.** The calling thread pickles them first, and Drumline's thread reuses that. It costs one more comparison of the variables for each query, and threads that query at once each pickle a change: 16 of them took 10 to 13 s and 1 GB after a dict of 200,000 entries was assigned, where they had taken 1 s and 200 MB (two runs each). Doing so only within an import was tried, and left the hang to a query beside another thread's import. `train` does the same.

It is still open if a worker uses that object. The worker imports the module for its class, which runs the query again. A function of that module has the same effect, in 0.4.0 too. There was no time to try sending such a class by value.

**Test.** `test_a_module_can_set_a_variable_and_run_a_query_while_it_is_imported` in `tests/runtime/test_settings_and_state.py`. `test_a_worker_can_read_an_object_of_the_module_whose_import_calls_it` is expected to fail; it stops the second import, where a real program would hang.
