# A spare hub that came up late hung the gang

**Found by** an independent check of failures at scale (a model).

**How it showed.** A member's machine missed the program's packets for a second or two while hubs were starting. No sum
ever followed.

**Cause.** A relay took any unknown id below the newest for a dropped one, but hubs enter the layout in any order. It
closed the hub's link, and the driver ignored the hub's report of that.

**Fix.** A relay refuses only ids that it has seen leave a layout. A hub that reports a lost link to a relay of the
layout is dropped.

**Test.** `tests/training/test_missed_sums.py`: the last two tests.
