# A read failed at once on a briefly full disk

**Found by** an independent check of failures at scale (a model).

**How it showed.** A gang on small stores raised `OutOfSpaceError` within 2 s.

**Cause.** Only producers waited for the disk.

**Fix.** A read that needs the disk waits the same 20 s.

**Test.** `tests/node/store/test_store.py`: `test_a_read_that_needs_the_disk_waits_for_it_as_a_producer_does`.
