# A rank that waited for a hung task was never named

**Found by** an independent check of the faults that the journal and the manual listed (a model).

**How it showed.** `step_timeout=8` had not fired after 70 s, and nothing was reported.

**Cause.** Any wait in `dl.get` counted as progress.

**Fix.** The wait is named as any stall is, but does not time out. The check's script asks for a timeout, so it still fails. That contradicts the [promise](../../docs/gang.md#hung-ranks) of 0.4.0 that a wait in `dl.get` restarts no gang.
A rank may rightly wait an hour for an evaluation, and nothing tells that from a hang. A first fix let it time out, which restarted such gangs until they failed. `dl.get(timeout=...)` bounds one call.

**Test.** `tests/training/test_stalls.py`: `test_a_wait_for_a_task_is_named_but_never_times_out`, and the test after it.

**Open.** The second of those is an expected failure. Counting the wait only where the user asks for it would take a new option that does what `dl.get(timeout=...)` does, so it was not built.
