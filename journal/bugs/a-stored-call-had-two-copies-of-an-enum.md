# A stored call had two copies of an enum

**Found by** an independent check (a model) of programs and jobs.

**How it showed.** `settings.UNIT == Unit.SECONDS` was false in a stored write, which wrote wrong rows.

**Cause.** The call's classes got new ids to keep calls apart, while the modules' variables kept the old ones.

**Fix.** Classes keep their ids. A worker puts back each call's attributes as it turns to that call. See [one script in each process](../one-script.md).

**Test.** `tests/steps/test_settings.py`.
