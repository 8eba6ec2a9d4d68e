# `put` and `get` gave up before the nodes could return

**Found by** an independent check of recorded histories (a model).

**How it showed.** All nodes were paused for 45 s. `dl.put`, `dl.get` and a call with a large argument raised `ClusterUnavailableError`.

**Cause.** A program waited 30 s for a store, though nodes have 300 s to return.

**Fix.** It waits 300 s. A `get` with a timeout waits until that has passed, and for at least 30 s as before.

**Test.** `tests/runtime/test_keeping_values.py::test_a_program_waits_for_a_store_as_long_as_nodes_may_return`.
