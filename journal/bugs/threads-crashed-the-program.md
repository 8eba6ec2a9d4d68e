# Calls from several threads could crash the program

**Found by** an independent check of modules' variables (a model), and by a new test.

**How it showed.** Eight threads each changed a module's dict and called a task. The program died of a segmentation fault in 5 of 10 runs, or met an object with no attributes. No release had this bug.

**Cause.** The newest setting was an attribute of its class. Replacing it freed the old one, whose refs run Python code and so let another thread in. Python 3.11.7 and 3.12.1 then still find the freed object in their cache of class attributes.

**Fix.** It is a module variable. That costs nothing.

**Test.** `test_threads_can_add_to_a_modules_dict_while_others_make_calls` in `tests/runtime/test_modules_caches.py`. It depends on timing: such tests failed in 3 of 12 runs without this fix, and in none of 96 with it.
