# Two threads' first calls sent `None` for a variable

**Found by** an independent check (a model).

**How it showed.** One thread's workers got `None` for a `__per_process__` variable of the script.

**Cause.** A pickle of `None` stood in while the value was pickled, and the other thread took it.

**Fix.** Only the thread that is pickling sees that placeholder. The first whole pickle counts. There is no lock, since pickling runs the user's code.

**Test.** `test_two_threads_first_calls_both_send_a_variable_of_each_process`.
