# A module's model and its optimiser arrived apart

**Found by** an independent check of modules' variables (a model).

**How it showed.** The program had built both in a module. On ranks the optimiser held copies of the parameters, and an untrained model was saved.

**Cause.** Each changed variable was pickled alone.

**Fix.** A module's changed values that share an object are pickled together. A library's object stays behind if workers may build it themselves. A new object still gets a copy of what it shares with one that the import made, or with another module's. A worker's own import makes those, and nothing names their inner parts. In 0.4.0 the worker lacked the new object altogether, and sending nothing again would drop every model that a program puts in a module.

**Test.** `tests/runtime/test_settings_and_state.py`: `objects_that_share_a_part`. `test_a_new_object_still_shares_its_part_with_one_that_the_import_made` is expected to fail.
