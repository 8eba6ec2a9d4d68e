# A waiting `drain` undid `drain --cancel`

**Found by** an independent check of the operator's tools (a model).

**How it showed.** The node was draining again a quarter of a second later.

**Cause.** The command polled with the request that begins a drain.

**Fix.** Later polls only ask, and fail once the drain is off.

**Test.** `tests/control/test_lost_connections.py`: `test_waiting_for_a_drain_does_not_begin_it_again`.
