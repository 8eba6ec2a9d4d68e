# The loop's `wait` reaped a fork

**Who found it.** An independent check (a model), before any release.

**How it showed.** A loop started a child and called `os.wait()`, which returned before that child had ended. A handler for `SIGCHLD` ran too.

**Cause.** Starting the child ended the member's forks in lockstep, which are its children too.

**Fix.** A fork never exits. It closes its pipe and sleeps until the member kills and reaps it. Nor can it block signals, as the start of a thread does, which made the kernel kill it. A member that has such a handler starts none.

**Test.** `test_the_loops_wait_never_gets_a_fork` and `test_there_are_no_forks_where_they_could_do_harm` in `tests/training/test_lockstep.py`.
