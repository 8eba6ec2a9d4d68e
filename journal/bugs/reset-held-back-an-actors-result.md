# A reset held an actor's result back until its batch ended

**Found by** an independent check under faults (a model).

**How it showed.** A program waited for `load`, and would only then have stopped `serve`, which ran next. It hung.

**Cause.** A worker took the program's new connection only between batches.

**Fix.** The thread that reports a slow batch's results takes it too, and now does so until the batch's last call has ended. It wakes 100 times a second meanwhile.

**Test.** `test_a_reset_does_not_hold_a_result_back_until_its_batch_ends`.
