# A forked child could hide the refusal of an undeclared variable

**How it showed.** A module's function had `try: return RATE` with a default in its `except`. Called in a task's or a gang's forked pool, it gave the default, with no error.

**Cause.** A refusal that the user's code catches fails the call at its end. It was noted in a list, of which a child has its own copy.

**Fix.** The note is a page of memory that forks share.

**Test.** `test_nor_does_a_forked_child_that_catches_it`.
