# Nights that waited for nodes lost their order

**Who found it.** An independent check (a model) of the operator's tools.

**How it showed.** Six nights that were submitted while no node was up ran as 4, 3, 2, 1, 6, 5. A night that gave up waiting was overtaken.

**Cause.** A key got its place only once its program was stored.

**Fix.** A `submit` that must wait takes its place at once, and says twice a second that it still waits. A later one waits behind it, and is turned away once it has given up. A new leader takes each key that has a place and no job as waiting, for 10 s.

**Test.** `test_nights_that_wait_for_nodes_keep_their_order` and the next test in `tests/control/test_series.py`.
