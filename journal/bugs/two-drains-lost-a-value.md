# Two drains both succeeded, and a value was lost

**Found by** an independent check of recorded histories (a model).

**How it showed.** One drain was copying a `put` value to a second node, which was drained meanwhile. Both said that they could be stopped. No release had this bug.

**Cause.** A finished copy became the value's place, though its target had begun to drain.

**Fix.** It does only if the target is still staying. Otherwise the next pass copies it elsewhere.

**Test.** `tests/runtime/test_keeping_values.py::test_a_value_does_not_settle_on_a_node_that_was_drained_while_it_was_copied`.
