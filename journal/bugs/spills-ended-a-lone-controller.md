# Spills ended a lone controller that shared their disk

**Who found it.** An independent check (a model) of a record of jobs under faults.

**How it showed.** Spills took the disk's last byte. The controller's write failed, and it could begin no new term, so no node was told to drop them.

**Cause.** The records grew into blocks that anyone could take.

**Fix.** The database and its log own 7 MiB of blocks beyond their ends. A file of ballast would not do, since spills would take it as soon as it was freed.

**Test.** `tests/control/test_records_size.py`.
