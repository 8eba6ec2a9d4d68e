# Every task drew the same numbers

**Found by** an independent check (a model) of what the manual admits.

**How it showed.** Eight tasks drew one number from the script's unseeded generator.

**Cause.** The generator is sent like any variable, and each task begins with the caller's value.

**Fix.** A task, an actor or a dataset's function that has changed such a generator fails, unless the script lists it in `__sent__`. Giving each call a stream of its own would have changed the results of sound programs in silence. A call that seeds the generator looks like one that draws from it, so it needs the declaration too. Steps and gangs run once, and may draw.

**Test.** `tests/runtime/test_one_script.py`.

**What the first fix missed.** A generator in a callable object, a partial, a lambda argument or a Polars expression. An independent check (a model) found those. Polars pickles its functions by itself, so an executor looks at each as cloudpickle fills it, and `__sent__` does not lift that refusal.
