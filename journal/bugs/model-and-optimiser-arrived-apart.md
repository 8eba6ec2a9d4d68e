# A module's model and its optimiser arrived apart

**Found by** an independent check of modules' variables (a model).

**How it showed.** The program had built both in a module. On ranks the optimiser held copies of the parameters, and an untrained model was saved.

**Cause.** Each changed variable was pickled alone.

**Fix.** A module's changed values that share an object are pickled together. A library's object stays behind if workers may build it themselves. A new object still gets a copy of what it shares with one that the import made, or with another module's. A worker's own import makes those, and nothing names their inner parts. In 0.4.0 the worker lacked the new object altogether, and sending nothing again would drop every model that a program puts in a module.

An optimiser is the case in which such a copy is never right, so its `step` is refused by name on a worker. The rule needs no guess: among all that travels, only optimisers refer to one of its trainable weights.
Refusing the whole variable failed scoring with a best model that was kept beside its old optimiser, as an independent check (a model) found. Two wider rules were weighed and not built. Refusing every shared part would fail `MODEL = Net(CONFIG)`. Pointing at the worker's own part would give an unfitted encoder to a pipeline that the program has fitted.

**Test.** `tests/runtime/test_settings_and_state.py`: `objects_that_share_a_part`, `test_an_optimiser_that_would_arrive_without_its_model_is_refused` and `test_an_optimiser_that_travels_with_its_model_trains_it`. `test_a_new_object_still_shares_its_part_with_one_that_the_import_made` is expected to fail.
