# A rank waited for ever for an actor that had no room

**Cause.** A wait counted towards `step_timeout` only if the job could prove that it held the slots itself. It knew nothing of another job's waiting gang, or of a group without actors.

**Fix.** Any wait for a call that has no slots counts, unless a dead node is expected back. The proof is deleted. A rank that waits longer than `step_timeout` for another job to end now restarts its gang.

**Test.** The last two tests in `tests/runtime/test_waits_for_slots.py`.
