# Taking a module's variable back undid more than the program's value

**Found by** an independent check of a rule by which a worker got its own value back when it called a function that tests and changes the variable, its keeper (a model), before it was released.

**How it showed.** A keeper's first call wiped a counter that a checkpoint had restored, and a rate that `fn` had assigned. A setting was taken back if its setter converted it,
or if `main` had first read the default. A `cached_property` was cloned, and a large scratch array was refused.

**Cause.** The worker's own value was put back whatever had happened since. A restored value could also equal the program's. Any earlier read made a function a keeper.

**Fix.** Three rounds of repairs each left new cases: a checkpoint listed what had been taken back, and foreseeing a loop's calls emptied tables for a call that was never made. Nothing is taken back under [the present rule](../what-workers-inherit.md#settings-and-state), so that code is gone.

**Test.** `tests/runtime/test_settings_and_state.py`.
