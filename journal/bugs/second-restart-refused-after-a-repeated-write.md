# A second restart is refused after the first had made a write again

**Found by** an independent check (a model). Release 0.6.0 has it too. **Open.**

**How it shows.** A restart copies a table anew for a new file, and appends to that table. After a second restart, a read of the copy below all writes is refused.

**Cause,** from reading the code. A write whose input is gone is taken for the oldest one like it, so the one that replaced it stays ahead.

**Why it is open.** There was no time to try a fix.

**Test.** `test_a_second_restart_passes_a_write_that_the_first_made_again` is expected to fail.
