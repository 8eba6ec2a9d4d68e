# A ref to a number was refused for its task's class

**Found** by an independent check (a model). It was right in 0.8.0.

**Seen.** A task that was given the ref failed to start, since a class of the number's maker named a connection.

**Cause.** A ref has all classes that its value may hold, since that value may not be ready.

**Fix.** A task's call leaves out a class that cannot be pickled, and has the error in its place. That is raised only if a value brings the class. Waiting for the value could hang the caller. A ref within a container, or one that an actor is given, is still refused.

**Test.** `test_a_ref_is_refused_for_a_class_only_if_its_value_holds_that` in `tests/runtime/test_one_script.py`.
