# `down` gave up on an outage that was over

**Found by** an independent check of the operator's tools (a model).

**How it showed.** It tried no copy, repeated an old error, and stopped the cluster.

**Cause.** A sync went by any stored failure, and did not end the pause between two tries, which grows to 30 s.

**Fix.** Only a failure since the question counts, and a question ends the pause.

**Test.** `tests/backup/test_confirmations.py`: `test_a_sync_is_not_failed_for_an_outage_that_is_over` and
`test_a_sync_does_not_wait_out_the_pause_between_two_tries`.
