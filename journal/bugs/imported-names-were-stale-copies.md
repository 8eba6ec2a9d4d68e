# Imported names were stale copies

**Found by** an independent check (a model) of programs and jobs.

**How it showed.** After `from os import environ`, a retry's `--env` was ignored. After `from numpy.random import rand`, a task's seed did nothing.

**Cause.** Only modules' variables sent a library's own objects by name.

**Fix.** The script's do too.

**Test.** `tests/steps/test_settings.py`. `tests/runtime/test_one_script.py`.
