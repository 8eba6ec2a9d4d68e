# A table's write was passed over though a partition had been written again

A write to a table cancelled the receipts of its partitions, but a write to a partition cancelled nothing. So a retry that corrected one day then skipped the cleaning or the removal of duplicates that followed, with exit code 0. A plain restart did the same if the table's write had replaced or emptied that day.

The rule was missing an order: a write does not count once the caller has passed one that was made after it. A plain write or a compaction is then made again. So is a rewrite whose input is all new, and any other is refused. `tests/data/engine/test_backfills.py` has the tests.
