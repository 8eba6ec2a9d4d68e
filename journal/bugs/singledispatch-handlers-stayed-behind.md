# Handlers of a generic function stayed behind

**Found by** an independent check of clients and connectors (a model).

**How it showed.** The script registered a handler with a module's `functools.singledispatch` function, and workers silently used the fallback.

**Cause.** The state in a library's wrapper is each process's own, and the registry is such state.

**Fix.** The registry of a module's generic function or method is now a variable of that module.
A module that only tasks import must then register again after the registry is put back. That was noticed only for variables under 4 KB, and now is for all.

**Test.** `tests/runtime/test_replaced_objects.py`: `test_handlers_that_the_program_registers_travel` and `test_each_task_has_the_handlers_of_a_module_that_only_tasks_import`.
