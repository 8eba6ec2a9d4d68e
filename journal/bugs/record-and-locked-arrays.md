# Views of record arrays, and locked arrays, were not restored

**Found by** an independent check of the gang (a model).

**How it showed.** A field parted from its record array, and an array that was read-only between steps came back as set-up made
it.

**Cause.** The first is saved by value while its view is filled in place. Read-only was taken for constant.

**Fix.** A changed array of records or objects from set-up that shares memory with another is an obstacle. A read-only array that
owns its memory is compared like any other, which costs one hash of it for each snapshot.

**Test.** `tests/training/test_unusual_state.py`.
