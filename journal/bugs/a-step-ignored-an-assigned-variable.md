# A step ignored an assigned variable

**Found by** an independent check (a model) of programs and jobs.

**How it showed.** The script set `TZ` to the value that it had already. A retry with another value gave the wrong day.

**Cause.** Only differences from the process's first environment were stored.

**Fix.** Assignments are noted as they happen. Those of a library's import are stored, but never compared.

**Test.** `tests/steps/test_settings.py`.
