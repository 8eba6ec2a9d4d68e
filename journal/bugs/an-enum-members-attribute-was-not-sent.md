# An enum member's attribute was not sent

**Found by** an independent check (a model) of programs and jobs.

**How it showed.** Tasks missed a changed attribute of an enum's member, and a changed NumPy record.

**Cause.** Whole families of types counted as fixed.

**Fix.** Members' attributes are sent and watched. So are NumPy's records, and the user's subclasses of fixed types.

**Test.** `tests/steps/test_settings.py`. `tests/runtime/test_one_script.py`.
