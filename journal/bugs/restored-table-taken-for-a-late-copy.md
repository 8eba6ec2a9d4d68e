# A table that was copied back on S3 was taken for a late copy

**Found by** an independent check of whole programs (a model).

**How it showed.** A backup of 1,000 rows was copied beside the 10 that had replaced them. Drumline read 10, and a compaction deleted the rest.

**Cause.** The hour for late copies runs from the receipt, which the restore had renewed. A restore is known by its slip, and a first write without partitions left none.

**Fix.** On S3 every folder that gets rows gets a slip, which is one more empty file. A receipt that is newer than its successor's also shows a restore, as in a table of 0.6.0. The read then fails and names the file.

**Test.** The last two of `tests/data/test_receipts.py`.
