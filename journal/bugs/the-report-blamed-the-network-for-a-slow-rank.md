# The report blamed the network for a slow rank

**Who found it.** An independent check (a model) of 0.8.0.

**How it showed.** With one slow rank of eight on two nodes, the report said `exchange +11.2 s`.

**Cause.** The wait was estimated from the nodes' means, but a step waits for its slowest rank.

**Fix.** It is estimated from the slowest rank. The node is named in its place only if its other ranks are about as slow.

**Test.** `tests/dashboard/test_causes.py::test_the_wait_for_a_slow_rank_is_not_put_down_to_the_exchange`
