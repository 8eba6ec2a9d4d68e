# A writer that woke was told that its write had failed

**Found by** an independent check of a recorded history (a model).

**How it showed.** A writer was paused just after its verdict. A compaction completed that write and rewrote the table. The writer woke to "Its rows are not in the folder", tried again, and added 100 twice.

**Cause.** The commit judged by whether its own files were still there.

**Fix.** It says that it failed only if it saw a refusal, or all of the old files are still there. Otherwise it raises `ResumeError`, and says that it may have been made. A program that repeats a write after any error can still double it.
Two ways to know were rejected. A receipt from whoever completes the write would stay in the table for ever if the writer is dead. Taking a won verdict for success would confirm a write whose staging folder was deleted by hand.

**Test.** `test_a_writer_that_wakes_is_never_told_that_a_write_which_was_made_was_not` in `tests/data/test_commits.py`.
