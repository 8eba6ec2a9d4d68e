# A replaced model or generator counted as the import's

**Found by** an independent check of clients and connectors (a model).

**How it showed.** The program put a new TorchScript model in a module's dict, and workers scored with the import's. It bound a module's variable to a seeded generator, and workers drew from an unseeded one. Both were silent.

**Cause.** Only the variable's own value was compared with what the import had made, so all that lay inside an unchanged dict passed for the import's. For a generator, the same type was enough.

**Fix.** Each import notes which object is at each place inside its variables (`originals.py`). Any other generator travels, and any other object that cannot is refused when it is used. A query's refusal is now a `PicklingError` too.
The notes are weak references, or ids where a type has none: a strong reference would keep a replaced connection open, with its locks.
The search ends at 10,000 objects in a container and about 50,000 in a variable. Later ones count as replaced.

A test had asked that such a generator stay behind, so that workers draw different numbers. The manual promises that only for one that the import made, and the same `set_seed` travelled if the variable began as `None`. The cost is that tasks now all draw the same numbers from it.

**Test.** `tests/runtime/test_replaced_objects.py`: `test_a_model_that_cannot_travel_is_refused_once_it_is_replaced_in_a_dict` and `test_a_generator_that_the_program_has_made_travels`.
