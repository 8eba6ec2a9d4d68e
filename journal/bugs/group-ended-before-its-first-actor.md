# A group ended before its first actor could start

**Found by** a run of the whole test suite, whose processes hold several hundred modules.

**How it showed.** The first actor on a lease from `dl.reserve` failed to start, because the lease had ended. It happened in one of two runs. No release had this bug.

**Cause.** An unused lease ended after 10 s. Each newly sent class makes the program read its code again, to see which variables workers may change, and [that was slow](each-import-read-all-code-again.md) in a large program.

**Fix.** A group's leases wait 300 s for their actors. Reading the code before the group is reserved, as `reserve` did, cannot help, since the class is not known yet. A group that is never used or released now holds its slots that much longer.
A pool's leases keep their 10 s. `lease_pool` does the first reading, which is the slow one, before it can be granted any.

**Test.** `test_a_groups_lease_waits_for_a_program_that_is_slow_to_send_its_class` in `tests/node/test_tables.py`.
