# A failed read kept buffers pinned

**How it showed.** With a full disk under a member, and its rows being moved, the store had no room for a read and the gang restarted.

**Cause.** A read kept its exception, whose traceback held the reader's frames and their views of the store, in a cycle.

**Fix.** It keeps the exception without a traceback, and raises a copy.

**Test.** `tests/faults/scenarios/test_spill_disks.py`: `test_a_disk_that_fills_under_a_member_costs_no_restart_and_no_checkpoint`.
