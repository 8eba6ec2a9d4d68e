# A cancel was lost if it came during a finalizer

**Found by** a run of the tests on a busy host.

**How it showed.** A cancelled task went on and kept its slot. Its worker had printed "Exception ignored in" an import lock's callback.

**Cause.** A cancel is a `KeyboardInterrupt`, and Python drops exceptions in finalizers and in the callbacks of weak references.

**Fix.** The worker interrupts itself again whenever one is dropped.

**Test.** `tests/runtime/test_tasks.py`: `test_a_cancel_that_lands_in_a_finalizer_still_stops_its_task`.
