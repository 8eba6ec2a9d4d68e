# A swapped input passes if it keeps its size and time

**Found by** a check of the limits that the manual and the journal listed (a model).

**How it showed.** An object on a store without ETags was replaced during a job, and its new rows were read. A host's newer copy
of a file passed if it differed only between the sampled ranges.

**Cause.** The listing has only what the store says of a file, and a newer copy is compared by samples.

**Fix.** None stands. Only a digest of every input, taken at the listing, would show it, and that has one process read all the
data before each query.

**Test.** `tests/data/test_unnoticed_damage.py`: `test_a_swapped_object_on_a_store_without_etags_is_refused`, and
`test_a_newer_copy_that_differs_only_between_the_samples_is_refused` in `tests/data/test_copies.py`. Both are expected failures.
