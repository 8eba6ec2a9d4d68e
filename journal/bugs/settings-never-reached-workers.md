# What a program set in a module never reached its workers

**Found by** an independent check of nightly work (a model).

**How it showed.** A sweep that assigned `settings.RATE` trained the default each time, with no message.

**Cause.** Workers import the source, and nothing carried later assignments.

**Fix.** Each call [carries what has changed](../what-workers-inherit.md) in the user's modules since their import. That
costs a comparison of all their variables at each call. Changes inside libraries' objects are still not seen. A gang takes the variables
once, for all its generations, and what a worker's own imports add to a list is put back after each edit of it.

**Test.** `tests/runtime/test_as_the_program.py`, from `test_what_the_program_sets_in_its_modules_reaches_workers` on.
