# An import inside a function undid what the worker had set

**Found by** an independent check of modules' variables (a model).

**How it showed.** `fit` set a rate, imported a module with `from config import CFG`, and trained with the program's rate. No release had this bug.

**Cause.** Each module that holds an object had its own edit of it, and the last one was made after the worker's change. An import also ran with the worker's assignments taken away.

**Fix.** Each place is edited once, and an import sees what the worker has assigned. An assignment of the very object that the program sent, such as the same small integer, cannot be seen. That import then copies the value that it copied in the program.

**Test.** `tests/runtime/test_settings_and_state.py`: `test_a_late_import_leaves_what_the_worker_has_set`.
