# A rejected night looked like a success

**Who found it.** An independent check (a model) of 0.8.0.

**How it showed.** After `dl.stop(3)`, the page said `finished`, with no reason. A job that waited for its turn in a series was a green `running`.

**Cause.** The page showed the record's state alone.

**Fix.** It shows `stopped` with the exit code, and `waiting` for a job that has no machine yet.

**Test.** `tests/dashboard/test_misleading.py::test_a_job_that_was_stopped_or_waits_its_turn_says_so`
