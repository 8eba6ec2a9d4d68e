# A drop inside a partition looked like a loss

**Found by** an independent check of 0.8.0 (a model).

**How it showed.** After `drop_partitions("trips/day=1", ...)` had emptied that day, every query of the table stopped.

**Cause.** The table's slip for the day stayed.

**Fix.** A drop that empties its folder first deletes the slips above it.

**Test.** `test_a_partition_that_a_drop_inside_it_has_emptied_is_not_lost` in `tests/data/test_partitions.py`.
