# Calls from several threads got a module's old variable

**Found by** an independent check of modules' variables (a model).

**How it showed.** A program assigned a large table to a module, and then made four calls from a thread pool. Three of them used the table of the round before, with no error. 0.4.0 sent no variables at all.

**Cause.** The first thread marked the module as seen before it had pickled the change, so the others took the old pickle for current.

**Fix.** The mark and the pickle are stored together, so each thread that comes meanwhile pickles the change itself. Only setting the mark last was tried first, and threads then mixed up their lists of changes. The reading of the source has a lock. A lock around the pickling could deadlock with an import.

**Cost.** 32 threads that each made a call just after a dict of 300,000 entries was assigned took 32 to 35 s and about 2.1 GB, where the wrong answers took 1.6 s (two runs on a busy host).

**Test.** `test_calls_from_several_threads_all_get_a_new_value` and `test_threads_can_add_to_a_modules_dict_while_others_make_calls` in `tests/runtime/test_modules_caches.py`.
