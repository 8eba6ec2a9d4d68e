# A module's cache was copied to workers as if it were a setting

**Found by** an independent check of the repairs to modules' variables (a model).

**How it showed.** A private dict had cached yesterday's model in the program, and workers scored tonight's rows with it. A list travelled without its
flag and was filled twice, and all workers got one generator. No release had this bug.

**Cause.** A container that was changed in place never counted as a process's own state, and nor did a flag that starts as `True`.

**Fix.** A wider guess from the bytecode mended these cases and dropped setters that fill a dict. Under [the present rule](../what-workers-inherit.md#settings-and-state), a cache stays behind if workers can call its function. One that only the program fills travels, so a worker may read it.

**Test.** `tests/runtime/test_modules_caches.py`.
