# The one script changed actors and steps

**Found by** an independent check (a model) of the fix.

**How it showed.** An actor's arguments kept the first value of a module's dict, of a local class's attribute, of a cleared cache and of a list that the caller reset. An unchanged set was refused. A step ran `__init_subclass__` again for classes that it did not use, a returned method missed what its step had fitted, and a `pl.Config` block between two `dl.later` was refused. As in 0.8.0, `map_elements` and `gang.broadcast` gave a live class's methods variables of their own.

**Cause.** An actor took only what its caller had visibly changed, and a reset to an equal value is not visible. Polars and the collectives fill classes with cloudpickle's own function.

**Fix.** An actor keeps only what its own code names. All else comes with each call, as in 0.8.0, and digests are taken on the actor. cloudpickle's function leaves alone a class that this process has defined, or that its call has set. The script's `__init_subclass__` does not run for a copy. A step's result is vetted as a task's is.

**Test.** `tests/runtime/test_one_script.py` and `tests/steps/test_settings.py`.
