# Each import read all of the program's code again

**Found by** a run of the whole test suite, whose processes hold about 400 modules.

**How it showed.** Collecting the tests took over 200 s, and [a lease ended](group-ended-before-its-first-actor.md) while its actor's class was being sent. No release had this bug.

**Cause.** Once any module's variable had changed, every import at the top of the program decided again which variables travel. Each decision also followed the imports of every function by itself, and in a checkout it followed them through all of Drumline.
Drumline's own words then counted as calls that workers might make, so a checkout could leave a variable behind that an installed copy sent.

**Fix.** An import keeps the decisions about modules that have not changed, as an import within an import always did. The next call decides again. Imports are followed once, and not into Drumline.
Collecting takes 45 s. With those 415 modules, a function that is sent for the first time takes 0.4 s, and up to 3 s with a full garbage collection (one run on a busy host).

**Test.** `test_a_programs_code_is_not_read_again_at_each_import` in `tests/runtime/test_modules_caches.py`.
