# A process that exited with 0 during a step's calls finished the job

**How it showed.** An independent check (a model) gave a module a SIGTERM handler that calls `os._exit(0)`, and signalled the process that was to make a stored write. The job exited with 0. The write was never made, and the later steps never ran.

**Cause.** Exit code 0 finished a job unless the process had said that another follows. A step says so as it begins, but the process that makes its calls said so only after them. That was once the path of a loss alone. It became [every night's](a-call-counts-before-its-step-ends.md).

**Fix.** The rule is turned round. A job with steps finishes only when its last process says so, and any other exit with 0 fails it. A retry goes on with the calls.

**Rejected.** An entry before the calls would close this one gap. But a successor would then wait for the backup before it could resume a run, and imports before a step's start would stay uncovered.

**Test.** `tests/steps/test_losses.py`: `test_a_process_that_exits_with_0_before_its_calls_are_made_fails_the_job`.
