# Subclasses were missing

**Found by** an independent check (a model) of programs and jobs.

**How it showed.** `Check.__subclasses__()` was empty in a step, which ran no check and published.

**Cause.** A process loaded only what its pickle named.

**Fix.** A module brings the modules that subclass its classes. If the user's code mentions `__subclasses__`, a call brings the script's subclasses.

**Test.** `tests/steps/test_settings.py`. `tests/runtime/test_one_script.py`.
