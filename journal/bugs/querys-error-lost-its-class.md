# A query's error lost its class

**Found by** an independent check (a model).

**How it showed.** `except KeyError` did not catch what a function of `map_batches` had raised.

**Cause.** An executor sent only the text.

**Fix.** It sends the exception as a task does, unless that is one of Drumline's own, which the scheduler would take for the executor's trouble.

**Tests.** `test_a_querys_error_is_of_the_class_that_was_raised` and `test_a_writes_error_keeps_a_class_that_drumline_also_handles`.
