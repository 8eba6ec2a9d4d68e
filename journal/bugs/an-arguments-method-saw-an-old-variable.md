# An argument's method saw an old variable

**Found by** an independent check (a model) of programs and jobs.

**How it showed.** In a sweep, a model that was passed by `dl.put` saw the variable as at the `put`. An argument also undid an actor's change to a class.

**Cause.** The value carried its class with the globals of that moment.

**Fix.** The code in a call's arguments is part of the call's definition. See [one script in each process](../one-script.md).

**Test.** `tests/runtime/test_one_script.py`.
