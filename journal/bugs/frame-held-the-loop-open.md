# A snapshot kept a loop open after `break`

The look for other threads left its own frame in one of its variables. That cycle kept its callers' variables until the next collection, and among them the `enumerate` or `zip` round the batches.
So `break` did not close the loop: the batch still counted as in hand, and a report below it got the next step's number, which a restart dropped. No release had this. The look now takes its own frame out first.

**Test.** `test_a_snapshot_does_not_keep_a_wrapped_loop_open_after_break` in `tests/training/test_leaving_the_loop.py`.
