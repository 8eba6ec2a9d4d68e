# Reading a program's code took minutes

**Found by** a run of the whole test suite, whose processes hold about 400 modules.

**How it showed.** Collecting the tests took over 200 s, and [a lease ended](group-ended-before-its-first-actor.md) while its actor's class was being sent. No release had this bug.

**Cause.** Once any module's variable had changed, each import at the top of the program, and each new function, decides again which variables travel. Each decision followed the imports of every function by itself, and in a checkout it followed them through all of Drumline.
Drumline's own words then counted as calls that workers might make, so a checkout could leave a variable behind that an installed copy sent.

**Fix.** Imports are followed once, and not into Drumline.
Collecting takes 45 s. With those 415 modules, a function that is sent for the first time takes 0.4 s, and up to 3 s with a full garbage collection (one run on a busy host).

**What failed.** Keeping the last decision at an import lost a setting that one module's top had made for the next, as an independent check (a model) found. It was undone. Collecting the tests decides about as often without it.

**Test.** `test_imports_are_followed_into_the_programs_modules_but_not_into_drumline` and `test_a_setting_that_one_import_makes_is_there_for_the_next` in `tests/runtime/test_modules_caches.py`.
