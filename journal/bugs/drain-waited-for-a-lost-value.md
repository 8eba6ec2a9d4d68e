# A drain waited for ever for a value that was lost long before

**Found by** an independent check of recorded histories (a model).

**How it showed.** A node was restarted while a program held a `put` value on it. A later drain of that node never ended. No release had this bug.

**Cause.** The value stayed listed under the node's name, and its copy from the old store's address failed in every pass.

**Fix.** A drain counts only the values of the node's present store. Reading the lost one raises `DataLostError`, as before.

**Test.** `tests/runtime/test_keeping_values.py::test_a_drain_does_not_wait_for_a_value_that_an_earlier_restart_lost`.
