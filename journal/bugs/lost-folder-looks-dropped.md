# A partition's folder that was lost looks dropped

**Found by** a check of the limits that the manual and the journal listed (a model).

**How it showed.** After `day=1/` was deleted by mistake, the table was read without it.

**Cause.** Users may drop a partition by deleting its folder, and both leave the same bytes. On S3 a folder is only its objects, so in a table of 0.6.0, which has no slips, the loss of its last file is that too.

**Fix.** None is possible while that is allowed. The receipt has the count, so we tried refusing every table that is short. That refused every drop too: 17 tests failed, among them the seeded model of a table. It would stop each clean-up job and each lifecycle rule of S3, which cannot tell Drumline what they drop. For the same reason, a call that drops a partition would not help. What can be known is checked: [a folder without its files](lost-partition-read-as-whole.md), and [a copy that is short](table-lacked-a-file.md).

**Test.** `tests/data/test_open_table_bugs.py`: `test_a_table_that_has_lost_a_partitions_folder_is_refused`, an expected failure.

An independent check (a model) of the folders' marks found two more cases. One partition that is restored with `cp -r` has no mark, so the loss of its files passes for a drop. That is open, for want of time. [The other](emptied-hidden-folder-refused.md) is fixed.
