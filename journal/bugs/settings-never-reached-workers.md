# What a program set in a module never reached its workers

**Found by** an independent check of nightly work (a model).

**How it showed.** A sweep that assigned `settings.RATE` trained the default each time, with no message.

**Cause.** Workers import the source, and nothing carried later assignments.

**Fix.** Each call [carries what has changed](../what-workers-inherit.md) in the user's modules since their import. That
costs a comparison of all their variables at each call. Changes inside large arrays and libraries' objects are still not
seen. Nor does the fingerprint of a run's data include these variables, since a start time would then refuse every restart.

**Test.** `tests/runtime/test_as_the_program.py`, from `test_what_the_program_sets_in_its_modules_reaches_workers` on.
