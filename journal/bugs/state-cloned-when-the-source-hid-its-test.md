# A module's state was cloned if the source hid who tests it

**Found by** independent checks of modules' variables (a model).

**How it showed.** Ranks got `loaded = True` without the weights, and learnt from a random teacher. It took a list of hooks, a library's call, a default argument, a decorator, a notebook's cell or a `for` loop. A task that only read a counter got the program's or its worker's, and a cache over 256 KiB raised an error. No release had these bugs.

**Cause.** The program's value was sent unless a function was seen to test it, and that function could be watched on the worker. So every miss cloned the value.

**Fix.** Under [the present rule](../what-workers-inherit.md#settings-and-state), doubt leaves the value behind. A first form of it still sent a dict that the program had emptied and then filled, without the counter beside it. So an assignment does not count if the program also calls the function that adds to the variable. A task that only reads a counter gets its worker's, as in 0.4.0. A loader that workers could call but do not is dropped, also as in 0.4.0. That is still open, since nothing before the call tells it from a cache. So is a setting that a shared function makes from its old value, which looks like a count, and a loader that a module of workers alone seems to name.

**Test.** `tests/runtime/test_settings_and_state.py`. `test_a_table_reaches_a_task_that_passes_over_its_loader` and the last two are expected to fail.
