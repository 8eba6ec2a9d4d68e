# A split whose keys had not moved was refused beside an old model

**Found by** an independent check of the new draw for keys (a model).

**How it showed.** After `map_batches(...).repartition(n)`, a split by an integer raised `PlanError` in a program that had loaded
a run of 0.4.0.

**Cause.** No step had learned the function's types, and keys of unknown type counted as [moved](split-by-time-unit.md).

**Fix.** The split's first rows are read for their types. It costs one short stage.

**Test.** `tests/data/test_old_sides.py`: `test_a_model_of_0_4_may_stand_beside_keys_whose_type_shows_only_in_their_rows`.
