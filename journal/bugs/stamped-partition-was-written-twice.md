# A partition with a stamped name was written twice

**Found by** an independent check (a model).

**How it showed.** After a restart, `events/load=<stamp>` was there twice, with the same rows.

**Cause.** A write was known only by its folder.

**Fix.** A call that has written in this round is refused if it names another folder. That holds in an unedited retry
too, or cron would get past the refusal. Threads have no order, so they are refused only for a stamp or an equal
request.

**Test.** `test_a_stamped_partition_is_written_once` in `tests/data/engine/test_repeated_writes.py`.
