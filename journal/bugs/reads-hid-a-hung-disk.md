# Reads from the page cache hid a hung disk

**Found** by an independent check (a model) of clients' records under faults.

**Seen.** A node that held a model and kept rows was never given up for its hung disk, and tasks that spilled there never ended.

**Cause.** Any finished work of the checkpoint store showed that the disk was only busy, and its scrubs read from the page cache all the time.

**Fix.** Only writes count.

**Test.** `test_only_writes_show_that_the_disk_still_answers`.
