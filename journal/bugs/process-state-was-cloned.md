# Sending a module's variables also cloned its state of one process

**Found by** an independent check of [that fix](settings-never-reached-workers.md) (a model), before it was released.

**How it showed.** Once the program had used a module, workers made the same ids, drew the same numbers, or skipped their
set-up. A setting that was put back stayed changed, a replaced key or a reload was missed, and a marker arrived as a copy.
An actor that had been in a module's variable was never freed, and a large value was kept once for each call.

**Cause.** Only private names and flags stayed behind. Edits were undone in the order in which they were made, keys were
not watched, and each setting held its own copy of every value, with its refs.

**Fix.** A variable [stays behind](../what-workers-inherit.md#settings-and-state) if a worker may run code that changes it.
A first fix went by private names and empty defaults, and both cloned state and dropped settings. Edits are undone in reverse, keys are watched, any reload retires pooled
workers, and markers travel by name. Refs do not travel, and a large value is kept and sent once. A module above
`import drumline` sent what its own import had computed, so only names that it binds once, to an immutable literal, are doubted.

**Test.** `tests/runtime/test_as_the_program.py`: from `test_what_a_modules_own_code_keeps_for_its_process_stays_behind` on.
Also `tests/runtime/test_settings_and_state.py`.
