# A step's result came back untrained

**Found by** an independent check (a model) of programs and jobs.

**How it showed.** A step fitted a module's model and returned it. The next step published it untrained, with exit code 0.

**Cause.** Results were pickled as calls are, with an object inside a module's variable as a reference to that variable.

**Fix.** A result is pickled by value. See [one script in each process](../one-script.md).

**Test.** `tests/steps/test_settings.py`.
