# A model in a module's variable was loaded for every task

**Cause.** A worker undid all that a task had changed, and so also the `model = load()` behind `if model is None`.

**Fix.** Large values and libraries' objects that tasks put into `None` or `{}` stay, if nothing else has changed. [What workers inherit](../what-workers-inherit.md) has the options.

**Test.** `tests/runtime/test_loaded_once.py`.
