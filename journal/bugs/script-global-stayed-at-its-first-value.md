# Tasks kept the first value of a global, and workers a module's default

**How it showed.** `for rate in 1, 2, 3` gave tasks `[1, 1, 1]`, and `RATE=0.5 python train.py` trained with the default on a standing cluster. Both ended with 0.

**Cause.** A function was pickled once. Of a module, only changes since its import travelled, and only those that a reading of its source took for settings.

**Fix.** [Each call starts with a copy of all variables](../what-workers-inherit.md).

**Test.** `tests/runtime/test_variables.py`, and the former expected failures in `tests/runtime/test_settings_and_state.py`.
