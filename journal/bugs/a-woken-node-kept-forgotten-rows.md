# A woken node kept rows that nobody knew of

**Found** by an independent check (a model) of the path of a row.

**Seen.** After one node had been paused and woken, the disks held 436 MiB in place of 298. The next pause ended the run with `OutOfSpaceError`.

**Cause.** A returning node's outputs were adopted only if they were still missing. The others were neither used nor deleted.

**Fix.** Each is now adopted, noted as a second copy, or deleted. Objects without a receipt, or of a stage that the driver does not know, are kept.

**Test.** `tests/data/engine/test_blame.py`.
