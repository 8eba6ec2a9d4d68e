# A small value with refs inside broke the lineage

**Found by** an independent check of the controller, nodes and tasks (a model).

**How it showed.** A task whose input was a list of refs from another task could not be run again.

**Cause.** The list was freed to release its refs, and its task had not been kept.

**Fix.** The list stays while the lineage needs it. It keeps the records of its refs, and not their values.

**Test.** `tests/runtime/test_keeping_values.py`: `test_a_small_value_with_refs_inside_stays_in_the_lineage`.
