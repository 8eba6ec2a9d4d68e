# A second drain gave up the copies that the first had made

**Found by** a later independent check of the core under link and disk faults (a model).

**How it showed.** Two nodes were drained in turn and stopped together. Rows that had moved from the first to the second
were lost.

**Cause.** The second drain forgot those copies, and booked the new copying against the first node, whose drain had
returned.

**Fix.** Such a copy stays on record until another has replaced it, and holds up both nodes' drains meanwhile.

**Test.** `tests/cli/test_drain.py`: `test_rows_outlast_two_drains_in_a_row_whose_nodes_stop_together`.
