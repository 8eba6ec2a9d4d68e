# A call at the top of an imported module hung

**Cause.** The module's functions and classes were pickled by name, so the worker imported the module, and made the call again.

**Fix.** While a module's top runs, its code is pickled by value. A worker that would still import it raises an error that names it.

**Test.** `test_a_call_at_the_top_of_an_imported_module_can_use_its_code` in `tests/runtime/test_variables.py`.
