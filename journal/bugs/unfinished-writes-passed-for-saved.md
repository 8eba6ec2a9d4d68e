# A pool's work and an open transaction passed for saved

**Found by** an independent check of 0.8.0 (a model).

**How it showed.** After `pool.submit(np.savetxt, ...)` and a restart, the final checkpoint had a tenth of the lines. With `journal_mode = memory`, SQLite lost 128 of 1,280 rows.

**Cause.** A pool that ran only a library's code counted as idle, and only a journal file showed a transaction.

**Fix.** Work that the user's code has submitted, and a connection that is `in_transaction`, hold back a checkpoint. `declare_thread` takes a pool.

**Test.** `test_a_pools_work_holds_back_a_checkpoint` in `tests/training/test_whole_files.py`.
