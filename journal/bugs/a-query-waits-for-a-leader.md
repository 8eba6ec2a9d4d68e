# A query whose function writes waits for a leader (open)

**Found by** a review of [the fix for overlapping attempts](slow-copy-spoilt-a-file.md) (a model).

**How it shows.** A node is lost while no controller leads. The query stands still until one does, if its function has written or printed.

**Cause.** Such a task counts only once its other attempts have ended, or a late one could spoil its file. Only a leader knows when a silent node's lease is over.

**What was tried.** A function that has written nothing waits only 6 s. The same limit for one that writes would bring the spoilt file back, which is worse than the wait.
Telling a print from a write would narrow it, and there was no time for that.

**Test.** An expected failure and its control, in `tests/faults/scenarios/test_open_leaderless.py`.
