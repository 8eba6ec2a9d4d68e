# A drain left values behind

**Found by** an independent check of a recorded history of jobs under faults (a model).

**How it showed.** `drain` returned, the node was stopped, and `dl.get` raised `DataLostError`. Other checks showed it
for a result with a freed input, a random result, a queued call's argument and a `put` that was under way.

**Cause.** The drain guessed which values could be made again or had been read, and knew nothing of writes in progress.

**Fix.** It copies every stored value to a node that stays, and waits for writes to the draining node. A reader that
knows only the old place asks again. This costs the copying. Values from `put` no longer hold a drain up.

**Test.** `tests/runtime/test_keeping_values.py`: `test_a_drain_moves_every_value_also_to_calls_that_were_made_before`.
