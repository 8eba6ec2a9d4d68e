# A module's cache was copied to workers as if it were a setting

**Found by** an independent check of the repairs to modules' variables (a model).

**How it showed.** A private dict had cached yesterday's model in the program, and workers scored tonight's rows with it. A list travelled without its
flag and was filled twice, and all workers got one generator. No release had this bug.

**Cause.** A container that was changed in place never counted as a process's own state, and nor did a flag that starts as `True`.

**Fix.** The new entries of a container, and all of a private one, stay behind if a function of the module fills it and either also reads it or has no
arguments. This is still an inference from code. Where it errs, workers have the module's own value, as in 0.4.0.

**Test.** `tests/runtime/test_modules_caches.py`.
