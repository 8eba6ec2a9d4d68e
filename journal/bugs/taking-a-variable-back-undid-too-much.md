# Taking a module's variable back undid more than the program's value

**Found by** an independent check of [that rule](../what-workers-inherit.md#settings-and-state) (a model), before it was released.

**How it showed.** A keeper's first call wiped a counter that a checkpoint had restored, and a rate that `fn` had assigned. A setting was taken back if its setter converted it,
or if `main` had first read the default. A `cached_property` was cloned, and a large scratch array was refused.

**Cause.** The worker's own value was put back whatever had happened since. A restored value could also equal the program's. Any earlier read made a function a keeper.

**Fix.** What the worker has changed stays. A checkpoint lists what had been taken back, and a restore does that first. Foreseeing a loop's calls failed: it emptied tables for a call that was never made, and missed Lightning's hooks.
Outside a variable's module, only a read that decides the write counts. A cached property, a singleton and a scratch array stay behind.

**Test.** `tests/runtime/test_settings_and_state.py`.
