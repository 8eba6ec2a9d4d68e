# Calls from several threads got a module's old variable

**Found by** an independent check of modules' variables (a model).

**How it showed.** A program assigned a large table to a module, and then made four calls from a thread pool. Three of them used the table of the round before, with no error. 0.4.0 sent no variables at all.

**Cause.** The first thread marked the module as seen before it had pickled the change, so the others took the old pickle for current.

**Fix.** The mark is set last, so each thread that comes meanwhile pickles the change itself. The reading of the source has a lock. A lock around the pickling could deadlock with an import.

**Test.** `test_calls_from_several_threads_all_get_a_new_value` in `tests/runtime/test_modules_caches.py`.
