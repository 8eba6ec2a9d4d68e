# A group ended before its first actor could start

**Found by** a run of the whole test suite, whose processes hold several hundred modules.

**How it showed.** The first actor on a lease from `dl.reserve` failed to start, because the lease had ended. It happened in one of two runs. No release had this bug.

**Cause.** An unused lease ended after 10 s. Each newly sent class makes the program read its code again, to see which variables workers may change, and [that was slow](reading-code-took-minutes.md) in a large program.

**Fix.** A group's leases wait 30 s for their actors, and the reading was mended. A wait of 300 s was tried first: an independent check (a model) found that the retry of a task which was lost just after `dl.reserve` then queued that long behind its own group. A group that is never used or released now holds its slots that much longer.
A pool's leases keep their 10 s. Reading the code in `reserve` and `lease_pool` was undone. It pickled the variables too, so a model that was fitted in place afterwards reached actors unfitted (`test_asking_for_leases_does_not_settle_what_a_later_actor_gets`).

**Test.** `test_a_groups_lease_waits_for_a_program_that_is_slow_to_send_its_class` and `test_the_group_of_a_task_that_was_lost_before_its_first_actor_soon_ends` in `tests/node/test_tables.py`.
