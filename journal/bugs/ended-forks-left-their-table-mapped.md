# Ended forks left their table mapped

**Who found it.** An independent check (a model), before any release.

**How it showed.** In a loop that had called `gc.disable()`, each start of forks left six batches of shared memory and a descriptor.

**Cause.** The table of pieces is in a cycle with its own cache.

**Fix.** The member empties the table and the fingerprint when the forks end.

**Test.** `test_forks_leave_no_memory_mapped_while_the_collector_is_off` in `tests/training/test_lockstep.py`.
