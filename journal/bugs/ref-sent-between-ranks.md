# A ref that one rank sent to another was reported as freed

**Found by** a later independent check of the core under link and disk faults (a model).

**How it showed.** A sixth of the reads of a broadcast ref raised `DataLostError`.

**Cause.** The pickled ref could reach another process before the driver had heard of it.

**Fix.** A worker that pickles a ref by itself waits for the driver, which costs a round trip.

**Test.** `tests/runtime/test_resets.py`: `test_a_ref_that_a_rank_sends_to_another_is_known_by_then`.
