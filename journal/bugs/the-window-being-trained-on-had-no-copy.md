# The window that a gang was training on had no copy

**Seen.** `test_it_steps_on_though_no_lost_row_can_be_made_yet` waited 60 s in vain for step 20, once, at a load of 120. The load was not the cause: it hung in 3 of 19 runs on a calm host.
Those three were the only ones in which the killed holder also had a member.

**Cause.** A reader reports a window's end when it begins that window's last buffer, so the demand moves on while the gang still trains on it.
[The copies](../next-rows.md) covered the demand, and the partitions that they had themselves seen leave it. They begin after a second, or after a loss, so they missed the window just before.
In the test, the gang stood at step 2, blocks 21 to 62 had copies, and 0 to 20 had none. The restart went back to step 0, and waited for blocks that the test would not let be made.
In a real run, that cost one repair's time. No row was wrong or lost.

**Fix.** The prefetch policy names the window before the slowest reader's, and the stretch includes it, unless the rows ahead fill the cap.

**Why the test mostly passed.** Living members had those rows in hand, so it needed no copy at all. Its signal, "copied", was about the second window.
It now begins copying only at step 2, waits for copies of the blocks that steps 0 to 20 read as well, and has a second case that always restarts the gang. Its limits and rows are as before.

**Still so.** Rows that are read once and do not all fit are released behind the readers, with their copies. A restart that goes back to those makes them again.
