# A new program stored values on a drained node

**Found by** an independent check of a recorded history of jobs under faults (a model).

**How it showed.** After `drain` had returned, three of eight new programs put a value on that node, and lost it when
the node was stopped.

**Cause.** A program heard of drains up to a tick after it had attached, and forgot them at each change of leader.

**Fix.** The controller sends the list ahead of its answer to `Attach`, and the program keeps its list until then.

**Test.** `tests/control/test_draining.py`: `test_a_program_hears_of_a_drain_before_its_attach_is_answered`, and
`tests/runtime/test_keeping_values.py`.
