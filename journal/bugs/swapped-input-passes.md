# A swapped input passes if it keeps its size and time

**Found by** a check of the limits that the manual and the journal listed (a model).

**How it showed.** An object on a store without ETags was replaced during a job, and its new rows were read. A host's newer copy
of a file passed if it differed only between the sampled ranges.

**Cause.** The listing has only what the store says of a file, and a newer copy is compared by samples.

**Fix.** [Every byte that is read of a copy is compared](../input-digests.md), and a store must give ETags.

**Test.** `tests/data/test_copies.py`: `test_a_copy_that_differs_in_any_byte_is_refused_whichever_is_newer`. The test of a store without
ETags is in `tests/data/test_unnoticed_damage.py`.
