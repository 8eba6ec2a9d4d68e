# A task's error lost its class

**Found by** an independent check of the controller, nodes and tasks (a model).

**How it showed.** `except BadRow` missed an error whose class takes two arguments. So did handlers for `MemoryError`
and for errors over 100 KB, and an `OSError` had no `errno`.

**Cause.** The class was learnt only from the pickled instance.

**Fix.** The class, the instance and its fields travel apart, and built-in fields are copied.

**Test.** `tests/runtime/test_keeping_values.py`: `test_an_error_keeps_its_class_and_fields`.
